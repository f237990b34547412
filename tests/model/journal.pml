/* One journal and its takeover. docs/testing.md lists the configurations; journal/design/protocol-model.md justifies the
 * abstractions.
 *
 * Every action is one atomic step, and is never forced to run. So crashes, pauses, partitions, and lost or delayed
 * messages are all interleavings. Batch s writes block s, and may also carry all lower blocks forward. Sequences start
 * at 0. A set of batches, blocks or lanes is a bit mask.
 *
 * test_journal_model.py defines the sizes, the quorums, and at most one WEAKEN_ macro, which removes one rule.
 */

#define BIT(position) (1 << (position))
#define BELOW(position) (BIT(position) - 1)
#define HAS(set, position) (((set) & BIT(position)) != 0)
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define ALL_BLOCKS BELOW(BATCH_COUNT)
#define UNBOUNDED (BATCH_COUNT + 1)
#define MEMBER(lane, index) column[index].member[lane]
#define FOR(variable, count) for (variable : 0 .. (count) - 1)

#if HAS_SPARES && (LANE_COUNT > 1 || BATCH_COUNT > 1 || WRITE_QUORUM - DATA_COUNT != 1)
#error "Spare slices are modelled for one lane, one batch and one tolerated fault."
#endif

/* HAS_MARKERS selects the commit rule of batch formats 3 and 4. A marker for batch s is a slice of a later batch whose header
 * has quorum_end > s. Without it, the model is that of formats 1 and 2, whose journals a takeover still reads.
 *
 * HAS_LOW_RATE adds the batches of format 4 that LOW_RATE_DATA_COUNT slices decode. They need no marker once
 * LOW_RATE_QUORUM members of one lane have them.
 *
 * CONFIRMATION_QUORUM and FENCE_QUORUM are those of the journal's record. An operator removes up to
 * MAX_WRONG_REMOVAL_COUNT disks that are only cut off. The owner's clock stands still, and so do those of
 * STOPPED_CLOCK_COUNT members, which are whichever accept a renewal. By these clocks the lease never expires. */
#define GET_DECODING_COUNT(batch) \
  (HAS(self_contained, batch) -> 1 : (HAS(low_rate, batch) -> LOW_RATE_DATA_COUNT : DATA_COUNT))

/* The state of one read at the owner, with HAS_READ_CONFIRMATION. */
#define NO_READ 0
#define CURRENT_READ 1
#define LATE_READ 2  /* It arrived after the recoverer had started to serve. */

/* The condition of a disk. */
#define INTACT 0
#define CORRUPT 1
#define ROLLED_BACK_UNDETECTED 2
#define ROLLED_BACK 3
#define ERASED 4

/* wire::JournalState. */
#define OPEN 0
#define RECOVERING 1
#define DECIDED 2

/* The phase of the current recoverer. */
#define FENCING 0
#define DECIDING 1
#define SERVING_UNDECIDED 2
#define SERVING_DECIDED 3

typedef Member {
  byte condition;
  bool is_fenced;
  byte stored;     /* The slices that the disk holds. */
  byte confirmed;  /* The slices for which it has sent a successful reply. */
  byte unproven;   /* The batches below first_sequence_since_open. */
  byte truncation;
#if HAS_READ_CONFIRMATION
  bool has_confirmed_read;
#endif
#if HAS_SPARES
  byte spares;       /* The indexes of the spare slices that the disk holds. */
  byte known_spares; /* The same, as known to the current recoverer. */
#endif
  /* MemberEvidence, as held by the current recoverer. */
  bool is_known_fenced;
  bool is_final;
  bool is_complete;
  byte sequences;
  byte known_unproven;
  byte known_truncation
}

/* The members of all lanes that have one slice index. */
typedef Column { Member member[LANE_COUNT] }

/* What a gateway would answer to reads. A readable block that is not in written returns its initial content. */
typedef View { byte readable; byte written }

Column column[MEMBER_COUNT];
byte fault_count;
byte wrong_removal_count;
byte undetected_count;  /* The faults that are undetected rollbacks. */

/* The owner. */
byte sealed_count;
byte first_unacknowledged;
byte quorum_end;      /* Every batch below it has had WRITE_QUORUM slices in one lane. */
byte self_contained;  /* The batches that one slice restores. */
byte low_rate;
bool has_lease = true;  /* By a clock that runs. */
byte read_state = NO_READ;
byte read_lanes;      /* The lanes that were in use when the read arrived. */
byte sent_before_read[LANE_COUNT];
byte owner_truncation;
byte used_lanes = 1;
byte retiring_lanes;
byte sent[LANE_COUNT];
byte header_commit[BATCH_COUNT];
byte header_quorum_end[BATCH_COUNT];
byte header_truncation[BATCH_COUNT];
byte header_blocks[BATCH_COUNT];

/* The controller's JournalRecord. */
byte journal_state = OPEN;
byte created_lane_count = 1;
byte recorded_lanes = 1;
byte recorded_truncation;
byte recorded_kept_end;
byte recorded_end = UNBOUNDED;
byte recorded_min_end;
bool allows_old_data;

/* The recoverers. */
byte recoverer_count;
byte phase = FENCING;
byte recovered_lanes;
View view;
bool is_replaced_recoverer_serving;

/* History, which only the properties read. */
byte observed_blocks;

/* Temporaries, which are not part of the state. */
hidden byte each_lane, each_index, sequence, count, first, end, commit, known_batches, lost_blocks, checked_blocks;
hidden byte result, is_decided, needs_operator, slice_count, possible_slice_count, is_held, is_possible;
hidden byte lost_index, slice_indexes, is_durable, max_end, held_lane, needs_proof, is_stripe_intact;
hidden byte acknowledged_end, has_lost_acknowledged_batch, exceeds_fault_bound;
hidden byte min_end, marker_end, marker_batches, acknowledged_blocks, is_decodable, silent_count, is_within_bound, is_complete_batch;
hidden byte is_intact_block_unreadable, each_batch, is_fence_blocked, needs_lease_wait, is_given_up;
/* One for each property, so that a failed assertion names it. */
hidden byte is_acknowledged_write_missing, has_read_value_disappeared, is_read_stale, is_decodable_batch_lost;
hidden byte is_later_write_unreadable, is_takeover_blocked, is_kept_batch_fragile, is_loss_reported_without_damage;

#if defined(WEAKEN_ROLLED_BACK_DISK_ACCEPTS)
#define HAS_VALID_INCARNATION(member) (member.condition != ERASED)
#else
#define HAS_VALID_INCARNATION(member) (member.condition < ROLLED_BACK)
#endif
#define IS_ACCEPTING(member) (HAS_VALID_INCARNATION(member) && !member.is_fenced)

#if defined(WEAKEN_ONLY_OWNER_TIMES_LEASE) || STOPPED_CLOCK_COUNT >= CONFIRMATION_QUORUM
#define REQUIRED_CONFIRMATION_COUNT CONFIRMATION_QUORUM
#else
#define REQUIRED_CONFIRMATION_COUNT (has_lease -> CONFIRMATION_QUORUM : LEASE_QUORUM)
#endif

#define COUNT_MEMBERS(predicate) \
  count = 0; \
  FOR(each_index, MEMBER_COUNT) { count = count + (predicate) }

/* Properties */

/* More disks lost an acknowledged batch than its code tolerates, and an operator has given it up. */
#define IS_BEYOND_TOLERANCE (first_unacknowledged > recorded_end && fault_count > WRITE_QUORUM - DATA_COUNT)
#define IS_LOSS_PERMITTED (allows_old_data && IS_BEYOND_TOLERANCE)

#if !HAS_MARKERS && !defined(WEAKEN_NO_MARKERS)
/* In formats 1 and 2, undetected rollbacks that leave an acknowledged batch undecodable look like a power loss during its write. */
inline check_first_discarded_stripe() {
  is_stripe_intact = !(IS_BEYOND_TOLERANCE && undetected_count > 0);
  FOR(each_lane, LANE_COUNT) {
    COUNT_MEMBERS(HAS(MEMBER(each_lane, each_index).confirmed, recorded_end));
    result = count >= WRITE_QUORUM;
    COUNT_MEMBERS(HAS(MEMBER(each_lane, each_index).stored, recorded_end));
    is_stripe_intact = is_stripe_intact || (result && count >= DATA_COUNT)
  }
}
#else
inline check_first_discarded_stripe() { is_stripe_intact = true }
#endif

/* With markers, the only exception is an operator's revert, and covers only the blocks of the discarded batches. */
inline check_reads() {
  check_first_discarded_stripe();
  checked_blocks = view.readable;
  acknowledged_blocks = 0;
  FOR(each_index, BATCH_COUNT) {
    checked_blocks = checked_blocks &
        ~(each_index >= recorded_end && (IS_LOSS_PERMITTED || !is_stripe_intact) -> header_blocks[each_index] : 0);
    acknowledged_blocks = acknowledged_blocks | (each_index < first_unacknowledged -> header_blocks[each_index] : 0)
  }
  is_acknowledged_write_missing = (checked_blocks & acknowledged_blocks & ~view.written) != 0;
  assert(!is_acknowledged_write_missing);
  has_read_value_disappeared = (checked_blocks & observed_blocks & ~view.written) != 0;
  assert(!has_read_value_disappeared);
  observed_blocks = observed_blocks | (view.readable & view.written)
}

/* Reads every block at every gateway that would answer. The owner returns exactly the acknowledged writes.
 * Once a recoverer serves, it may have overwritten a block, so no lane may confirm a read of the owner. A round is most
 * likely to succeed if every member handles it at once; HAS_READ_CONFIRMATION adds rounds that take several steps.
 * Then sorts the columns: no rule depends on a slice index, so states that differ by a permutation are equivalent. */
inline finish_step() {
  check_reads();
  if
  :: phase >= SERVING_UNDECIDED ->
     is_read_stale = is_replaced_recoverer_serving;
     FOR(each_lane, LANE_COUNT) {
       COUNT_MEMBERS(IS_ACCEPTING(MEMBER(each_lane, each_index)));
       is_read_stale = is_read_stale || (HAS(used_lanes, each_lane) && count >= REQUIRED_CONFIRMATION_COUNT)
     }
     assert(!is_read_stale)
  :: else
  fi;
#if !HAS_SPARES  /* A spare slice names the index of another column. */
  c_code { qsort(now.column, sizeof(now.column) / sizeof(now.column[0]), sizeof(now.column[0]), compare_columns); }
#endif
}

c_decl { static int compare_columns(const void* left, const void* right); }
c_code { static int compare_columns(const void* left, const void* right) { return memcmp(left, right, sizeof(now.column[0])); } }

/* The decision: journal/recovery/recovery_decision.cc */

/* A removed disk is final without a fence. Progress: a lane blocks no takeover if DATA_COUNT members have answered, or if
 * none is silent. They must also deny the lease, which follows from that except in a code with as many parity as data members. */
inline check_fenced() {
  result = true;
  needs_lease_wait = false;
  is_within_bound = true;
  FOR(each_lane, LANE_COUNT) {
    COUNT_MEMBERS(!MEMBER(each_lane, each_index).is_final);
    silent_count = count;
    COUNT_MEMBERS(MEMBER(each_lane, each_index).is_known_fenced);
    needs_lease_wait = needs_lease_wait || (HAS(recovered_lanes, each_lane) && count < FENCE_QUORUM);
#if defined(WEAKEN_REMOVED_DISK_COUNTS_AS_FENCED)
    is_given_up = MEMBER_COUNT - silent_count >= FENCE_QUORUM;
#else
    is_given_up = silent_count == 0;
#endif
    result = result && (!HAS(recovered_lanes, each_lane) || count >= FENCE_QUORUM || is_given_up);
    is_within_bound = is_within_bound && (!HAS(recovered_lanes, each_lane) || silent_count == 0 ||
                                          (count >= DATA_COUNT && count > MEMBER_COUNT - LEASE_QUORUM))
  }
#if defined(WEAKEN_REMOVED_DISK_IS_NOT_COUNTED)
  result = result && !needs_lease_wait;
#endif
  is_fence_blocked = is_within_bound && !result;
  assert(!is_fence_blocked)
}

#if HAS_SPARES
/* Sets count to the distinct indexes of the batch on all members but lost_index, according to two of their fields. */
#define COUNT_INDEXES(own_field, spare_field) \
  slice_indexes = 0; \
  FOR(each_index, MEMBER_COUNT) { \
    slice_indexes = slice_indexes | (each_index == lost_index -> 0 : \
        (MEMBER(0, each_index).own_field << each_index) | MEMBER(0, each_index).spare_field) \
  } \
  COUNT_MEMBERS(HAS(slice_indexes, each_index))

/* journal/recovery/spare_slices.cc: whether the batch is known to survive the loss of any member. */
inline check_durable() {
  is_durable = true;
  FOR(lost_index, MEMBER_COUNT) {
    COUNT_INDEXES(sequences, known_spares);
    is_durable = is_durable && count >= DATA_COUNT
  }
}
#define CLEAR_SPARES SELF.spares = 0;
#else
#define CLEAR_SPARES
#endif

inline count_slices() {
  slice_count = 0;
  possible_slice_count = 0;
  FOR(each_index, MEMBER_COUNT) {
    is_held = false;
    is_possible = false;
    FOR(each_lane, LANE_COUNT) {
      is_held = is_held || HAS(MEMBER(each_lane, each_index).sequences, sequence);
      is_possible = is_possible || (HAS(recovered_lanes, each_lane) && !MEMBER(each_lane, each_index).is_final)
    }
    slice_count = slice_count + is_held;
    possible_slice_count = possible_slice_count + (is_held || is_possible)
  }
#if HAS_MARKERS
  COUNT_MEMBERS(!MEMBER(0, each_index).is_final && HAS(recovered_lanes, 0));
#if LANE_COUNT > 1
  silent_count = count;
  COUNT_MEMBERS(!MEMBER(1, each_index).is_final && HAS(recovered_lanes, 1));
  count = count + silent_count;
#endif
  possible_slice_count = (slice_count == 0 && count > 0 -> MEMBER_COUNT : possible_slice_count);
  /* The callers compare both counts with DATA_COUNT. */
  possible_slice_count = (possible_slice_count >= GET_DECODING_COUNT(sequence) -> MEMBER_COUNT : possible_slice_count);
  slice_count = (slice_count >= GET_DECODING_COUNT(sequence) -> MEMBER_COUNT : slice_count);
#endif
#if HAS_SPARES
  lost_index = MEMBER_COUNT;
  COUNT_INDEXES(sequences, known_spares);
  slice_count = (sequence == 0 -> count : 0);
  COUNT_MEMBERS((sequence == 0 && HAS(slice_indexes, each_index)) || !MEMBER(0, each_index).is_final);
  possible_slice_count = count;
#if !defined(WEAKEN_SILENT_DISK_HAS_NO_SPARES)
  COUNT_MEMBERS(!MEMBER(0, each_index).is_final);
  possible_slice_count = (sequence < recorded_kept_end && count > 0 -> MEMBER_COUNT : possible_slice_count)
#endif
#endif
}

inline check_lane_damage() {
  COUNT_MEMBERS(MEMBER(each_lane, each_index).is_final && !MEMBER(each_lane, each_index).is_complete);
  exceeds_fault_bound = count > MEMBER_COUNT - DATA_COUNT
}

#define IS_ABSENT(member) \
  (member.is_complete && !HAS(member.sequences, sequence) && !(needs_proof && HAS(member.known_unproven, sequence)))

#if HAS_MARKERS
/* No marker is known, so an intact member that has answered lacks it. A low-rate slice takes the role of a marker. */
#define LACKS_MARKER(member) \
  (member.is_complete && !(needs_proof && HAS(member.known_unproven, sequence)) && !HAS(member.sequences & low_rate, sequence))

inline check_discardable() {
  count_slices();
  result = sequence >= marker_end;
  result = result && slice_count < DATA_COUNT;
#if defined(WEAKEN_ABSENT_FROM_ONE_LANE)
  is_possible = false;
#endif
  FOR(each_lane, LANE_COUNT) {
    COUNT_MEMBERS(!MEMBER(each_lane, each_index).is_final);
    silent_count = count;
    needs_proof = silent_count > MEMBER_COUNT - DATA_COUNT;
    COUNT_MEMBERS(LACKS_MARKER(MEMBER(each_lane, each_index)));
#if defined(WEAKEN_ABSENT_FROM_ONE_LANE)
    is_possible = is_possible || count >= ABSENCE_QUORUM;
#else
    result = result && (!HAS(recovered_lanes, each_lane) || count >= ABSENCE_QUORUM);
#endif
  }
#if defined(WEAKEN_ABSENT_FROM_ONE_LANE)
  result = result && is_possible
#endif
}
#else
inline check_discardable() {
  count_slices();
#if defined(WEAKEN_ABSENT_FROM_ONE_LANE)
  result = false;
#else
  result = true;
#endif
  FOR(each_lane, LANE_COUNT) {
    count = 0;
    FOR(each_index, MEMBER_COUNT) {
      is_held = HAS_SPARES && sequence == 0 && HAS(slice_indexes, each_index);
      FOR(held_lane, LANE_COUNT) { is_held = is_held || HAS(MEMBER(held_lane, each_index).sequences, sequence) }
      count = count + (is_held || !MEMBER(each_lane, each_index).is_final)
    }
#if defined(WEAKEN_RESTARTED_DISK_PROVES_ABSENCE)
    needs_proof = false;
#elif defined(WEAKEN_DISCARD_ALWAYS_NEEDS_PROOF)
    needs_proof = true;
#else
    needs_proof = count >= DATA_COUNT;
#endif
    COUNT_MEMBERS(IS_ABSENT(MEMBER(each_lane, each_index)));
#if defined(WEAKEN_ABSENT_FROM_ONE_LANE)
    result = result || count >= ABSENCE_QUORUM
#else
    result = result && (!HAS(recovered_lanes, each_lane) || count >= ABSENCE_QUORUM)
#endif
  }
  result = result && slice_count < DATA_COUNT
}
#endif

inline check_beyond_fault_bound() {
  result = has_lost_acknowledged_batch;
  needs_proof = false;
  FOR(each_lane, LANE_COUNT) {
    check_lane_damage();
    COUNT_MEMBERS(IS_ABSENT(MEMBER(each_lane, each_index)));
    result = result || (count < ABSENCE_QUORUM && exceeds_fault_bound)
  }
}

inline check_can_become_discardable() {
  result = !HAS_MARKERS || sequence >= marker_end;
#if defined(WEAKEN_DISCARD_ALWAYS_NEEDS_PROOF)
  needs_proof = true;
#else
  needs_proof = false;
#endif
  FOR(each_lane, LANE_COUNT) {
#if !HAS_MARKERS
    COUNT_MEMBERS((IS_ABSENT(MEMBER(each_lane, each_index)) || !MEMBER(each_lane, each_index).is_final));
#else
    COUNT_MEMBERS((LACKS_MARKER(MEMBER(each_lane, each_index)) || !MEMBER(each_lane, each_index).is_final));
#endif
    result = result && (!HAS(recovered_lanes, each_lane) || count >= ABSENCE_QUORUM)
  }
}

/* A loss may be reported only for a batch that has fewer than DATA_COUNT slices on the disks. */
inline check_loss_is_real() {
  count = 0;
  FOR(each_index, MEMBER_COUNT) {
    is_held = false;
    FOR(each_lane, LANE_COUNT) {
      is_held = is_held || (HAS(recovered_lanes, each_lane) && HAS(MEMBER(each_lane, each_index).stored, sequence))
    }
    count = count + is_held
  }
#if HAS_SPARES
  if
  :: sequence < recorded_kept_end -> lost_index = MEMBER_COUNT; COUNT_INDEXES(stored, spares)
  :: else
  fi;
#endif
  is_decodable_batch_lost = count >= GET_DECODING_COUNT(sequence);
  assert(!is_decodable_batch_lost)
}

/* The batch at sequence is neither decodable nor discardable. If at most MEMBER_COUNT - DATA_COUNT members of each lane are
 * silent or damaged, that is permitted only for an 8+4 batch that is incomplete and has had its quorum or was kept. */
inline check_availability() {
#if CHECKS_AVAILABILITY
  is_within_bound = true;
  is_complete_batch = false;
  FOR(each_lane, LANE_COUNT) {
    COUNT_MEMBERS(!MEMBER(each_lane, each_index).is_final || MEMBER(each_lane, each_index).condition != INTACT);
    is_within_bound = is_within_bound && (!HAS(recovered_lanes, each_lane) || count <= MEMBER_COUNT - DATA_COUNT);
    COUNT_MEMBERS(HAS(MEMBER(each_lane, each_index).confirmed, sequence));
    is_complete_batch = is_complete_batch || count == MEMBER_COUNT
  }
  is_intact_block_unreadable = is_within_bound &&
      (HAS(self_contained | low_rate, sequence) || is_complete_batch ||
       sequence >= MAX(quorum_end, MAX(recorded_kept_end, recorded_min_end)));
  assert(!is_intact_block_unreadable)
#else
  skip
#endif
}

inline check_all_answered() {
  result = true;
  FOR(each_lane, LANE_COUNT) {
    COUNT_MEMBERS(MEMBER(each_lane, each_index).is_final);
    result = result && (!HAS(recovered_lanes, each_lane) || count == MEMBER_COUNT)
  }
}

/* Progress: once every member has answered or is known to be destroyed, a tolerated number of faults leaves no doubt. */
inline check_progress() {
  check_all_answered();
  is_takeover_blocked = result && !is_decided && fault_count <= WRITE_QUORUM - DATA_COUNT;
  assert(!is_takeover_blocked)
}

/* With spare slices, every kept batch tolerates as many faults as an acknowledged one. */
inline check_kept_batches() {
  is_kept_batch_fragile = HAS_SPARES && lost_blocks != 0 && fault_count <= WRITE_QUORUM - DATA_COUNT;
  assert(!is_kept_batch_fragile)
}

inline find_watermarks() {
  first = recorded_truncation;
  acknowledged_end = 0;
#if defined(WEAKEN_MIN_END_IS_NO_MARKER)
  marker_end = 0;
#else
  marker_end = recorded_min_end;
#endif
  known_batches = 0;
  FOR(each_lane, LANE_COUNT) {
    FOR(each_index, MEMBER_COUNT) {
#if !defined(WEAKEN_TRUNCATED_COUNTS_AS_ABSENT)
      first = MAX(first, MEMBER(each_lane, each_index).known_truncation);
#endif
#if HAS_SPARES
      known_batches = known_batches | (MEMBER(each_lane, each_index).known_spares != 0);
#endif
      known_batches = known_batches | MEMBER(each_lane, each_index).sequences
    }
  }
  FOR(sequence, BATCH_COUNT) {
    if
    :: HAS(known_batches, sequence) ->
       first = MAX(first, header_truncation[sequence]);
       marker_end = MAX(marker_end, header_quorum_end[sequence]);
       acknowledged_end = MAX(acknowledged_end, header_commit[sequence])
    :: else
    fi
  }
#if defined(WEAKEN_MARKER_IS_COMMIT_WATERMARK)
  acknowledged_end = marker_end;
#endif
  commit = MAX(recorded_kept_end, acknowledged_end)
}

/* Sets first, end, min_end, max_end, commit, is_decided, needs_operator and lost_blocks. */
inline decide_recovery() {
  find_watermarks();
  is_decided = true;
  needs_operator = false;
  lost_blocks = 0;
  has_lost_acknowledged_batch = false;
  sequence = first;
  do
  :: sequence >= recorded_end -> break
  :: else ->
     check_discardable();
     if
     :: sequence >= commit && result -> break
     :: else
     fi;
     if
     :: slice_count >= DATA_COUNT -> lost_blocks = lost_blocks & ~header_blocks[sequence]
     :: else ->
        check_availability();
        if
        :: sequence >= commit -> check_can_become_discardable()
        :: else -> check_all_answered(); result = slice_count == 0 && !result
        fi;
        if
        :: possible_slice_count >= DATA_COUNT || result -> is_decided = false; break
        :: else -> check_loss_is_real()
        fi;
        is_loss_reported_without_damage =
            (HAS_MARKERS && fault_count == 0) || (sequence >= MAX(commit, marker_end) && fault_count == undetected_count);
        assert(!is_loss_reported_without_damage);
        check_beyond_fault_bound();
        result = slice_count == 0 || (sequence >= commit && !result);
#if !defined(WEAKEN_OLD_DATA_NEEDS_NO_OPERATOR)
        needs_operator = result && !allows_old_data;
#endif
        if
        :: needs_operator -> is_decided = false; break
        :: !needs_operator && result && sequence >= commit -> break
        :: else -> lost_blocks = lost_blocks | header_blocks[sequence]
        fi;
        has_lost_acknowledged_batch = has_lost_acknowledged_batch || sequence < acknowledged_end
     fi;
     sequence++
  od;
  end = sequence;
  do
  :: is_decided -> break
  :: else ->
     check_discardable();
     result = sequence == recorded_end || (sequence >= commit && result);
     if
     :: result -> break
     :: !result && !HAS(known_batches, sequence) -> sequence = UNBOUNDED; break
     :: else -> sequence++
     fi
  od;
  max_end = sequence;
  min_end = 0;
#if HAS_MARKERS && !defined(WEAKEN_NO_MIN_END)
  sequence = MAX(end, commit);
  do
  :: is_decided || max_end == UNBOUNDED || sequence >= max_end -> break
  :: else ->
     count_slices();
     if
     :: slice_count < DATA_COUNT && sequence >= marker_end -> break
     :: else -> min_end = (slice_count >= DATA_COUNT && header_blocks[sequence] != 0 -> sequence + 1 : min_end); sequence++
     fi
  od;
  skip
#endif
}

inline replay_batches() {
  view.readable = ALL_BLOCKS & ~lost_blocks;
  view.written = 0;
  FOR(sequence, BATCH_COUNT) {
    view.written = view.written | (sequence >= first && sequence < end -> header_blocks[sequence] : 0)
  }
}

inline serve_undecided() {
  replay_batches();
#if !defined(WEAKEN_UNDECIDED_BLOCKS_ARE_READABLE)
  FOR(sequence, BATCH_COUNT) {
    count_slices();
    if
    :: sequence < end || sequence >= max_end
    :: else ->
       if
       :: sequence < MAX(commit, recorded_min_end) && slice_count >= DATA_COUNT -> view.written = view.written | header_blocks[sequence]
       :: else ->
          /* An acknowledged batch that can be decoded is served, whatever precedes it. */
          is_later_write_unreadable = CHECKS_AVAILABILITY && max_end != UNBOUNDED && sequence < first_unacknowledged &&
              slice_count >= DATA_COUNT && header_blocks[sequence] != 0 && sequence <= marker_end;
          assert(!is_later_write_unreadable);
          view.readable = view.readable & ~header_blocks[sequence]
       fi
    fi
  }
  view.readable = (max_end == UNBOUNDED -> 0 : view.readable);
#endif
  phase = SERVING_UNDECIDED
}

#define CLAMP(value, low, high) ((value) < (low) -> (low) : ((value) > (high) -> (high) : (value)))
#define IS_DECISION_RECORDED \
  (journal_state == DECIDED && (recorded_kept_end == recorded_end || \
   (end <= recorded_kept_end && max_end >= recorded_end && min_end <= recorded_min_end)))
#if defined(WEAKEN_UNDECIDED_BOUNDS_ARE_NOT_RECORDED)
#define MAY_SERVE_UNDECIDED true
#else
#define MAY_SERVE_UNDECIDED IS_DECISION_RECORDED
#endif

/* A kept self-contained or low-rate batch gets spare slices until it tolerates as many faults as a stripe. */
#if defined(WEAKEN_LOW_RATE_HAS_ONE_SPARE_FEWER)
#define GET_PROTECTED_COUNT(batch) (GET_DECODING_COUNT(batch) + MEMBER_COUNT - DATA_COUNT - HAS(low_rate, batch))
#else
#define GET_PROTECTED_COUNT(batch) (GET_DECODING_COUNT(batch) + MEMBER_COUNT - DATA_COUNT)
#endif

inline record_decision() {
  is_durable = true;
#if HAS_MARKERS && !IS_SEQUENTIAL && !defined(WEAKEN_END_IS_RECORDED_BEFORE_COPIES)
  FOR(each_batch, BATCH_COUNT) {
    COUNT_MEMBERS(HAS(MEMBER(0, each_index).sequences | MEMBER(LANE_COUNT - 1, each_index).sequences, each_batch));
    is_durable = is_durable && (each_batch < MAX(first, commit) || each_batch >= MAX(end, min_end) ||
                                !HAS(self_contained | low_rate, each_batch) || count >= GET_PROTECTED_COUNT(each_batch))
  }
#endif
#if HAS_SPARES && !defined(WEAKEN_END_IS_RECORDED_BEFORE_SPARES)
  check_durable();
#endif
  if
  :: is_durable || MAX(end, min_end) == 0 ->
     journal_state = DECIDED;
     recorded_kept_end = CLAMP(end, recorded_kept_end, recorded_end);
     recorded_end = CLAMP(max_end, recorded_kept_end, recorded_end);
     recorded_min_end = CLAMP(MAX(min_end, recorded_min_end), 0, recorded_end)
  :: else
  fi
}

/* The owner: commit_state.cc, read_barrier.cc, lane_set.cc and lane_replacer.cc in journal/ */

inline seal_batch(blocks) {
  header_commit[sealed_count] = first_unacknowledged;
  header_quorum_end[sealed_count] = (!HAS_MARKERS -> 0 : quorum_end);
  header_truncation[sealed_count] = owner_truncation;
  header_blocks[sealed_count] = blocks;
  sealed_count++
}

#if defined(WEAKEN_TRUNCATE_BEFORE_ACKNOWLEDGEMENT)
#define LAST_SAFE_BATCH (sealed_count - 1)
#elif defined(WEAKEN_TRUNCATE_AT_QUORUM)
#define LAST_SAFE_BATCH (quorum_end - 1)
#else
#define LAST_SAFE_BATCH (first_unacknowledged - 1)
#endif

proctype run_owner() {
  do
#if HAS_HIGH_RATE
  :: d_step { sealed_count < DATA_BATCH_COUNT -> seal_batch(BIT(sealed_count)) }
#endif
#if HAS_LOW_RATE
  :: d_step { sealed_count < DATA_BATCH_COUNT -> low_rate = low_rate | BIT(sealed_count); seal_batch(BIT(sealed_count)) }
#endif
#if HAS_SELF_CONTAINED
  :: d_step { sealed_count < DATA_BATCH_COUNT -> self_contained = self_contained | BIT(sealed_count); seal_batch(BIT(sealed_count)) }
#endif
#if HAS_MARKERS
  :: d_step {  /* A batch without records, which only carries the marker. */
       (!IS_SEQUENTIAL || fault_count + recoverer_count == 0) &&
       sealed_count < BATCH_COUNT && sealed_count > 0 && quorum_end > header_quorum_end[sealed_count - 1] ->
       self_contained = self_contained | BIT(sealed_count);
       seal_batch(0)
     }
#endif
#if HAS_READ_CONFIRMATION
  :: d_step {
       read_state == NO_READ ->
       read_state = (phase >= SERVING_UNDECIDED -> LATE_READ : CURRENT_READ);
       FOR(each_lane, LANE_COUNT) { sent_before_read[each_lane] = sent[each_lane] }
       read_lanes = used_lanes
     }
#endif
#if HAS_TRUNCATION
  :: d_step {
       sealed_count > 0 && sealed_count < DATA_BATCH_COUNT && first_unacknowledged == sealed_count ->
       seal_batch(BELOW(sealed_count + 1))
     }
  :: d_step {
       LAST_SAFE_BATCH > owner_truncation && header_blocks[LAST_SAFE_BATCH] == BELOW(LAST_SAFE_BATCH + 1) ->
       owner_truncation = LAST_SAFE_BATCH
     }
#endif
#if defined(WEAKEN_QUORUM_ACROSS_LANES)
  :: d_step {
       first_unacknowledged < sealed_count ->
       COUNT_MEMBERS(HAS(MEMBER(0, each_index).confirmed | MEMBER(1, each_index).confirmed, first_unacknowledged));
       first_unacknowledged = first_unacknowledged + (count >= WRITE_QUORUM);
       quorum_end = first_unacknowledged;
       finish_step()
     }
#endif
  od
}

#if defined(WEAKEN_RETIRE_NEEDED_LANE)
#define IS_RETIRABLE(lane) true
#else
#define IS_RETIRABLE(lane) (sent[lane] < BIT(owner_truncation))
#endif
#if defined(WEAKEN_LANES_ARE_NOT_FROZEN)
#define CAN_UPDATE_LANES true
#else
#define CAN_UPDATE_LANES (journal_state == OPEN)
#endif

proctype run_lane(byte lane) {
  do
  :: d_step {  /* The replies may have been delayed for any time. */
       quorum_end < sealed_count && HAS(sent[lane], quorum_end) && (!IS_SEQUENTIAL || fault_count + recoverer_count == 0) ->
       COUNT_MEMBERS(HAS(MEMBER(lane, each_index).confirmed, quorum_end));
       quorum_end = quorum_end + (count >= WRITE_QUORUM);
#if !HAS_MARKERS || defined(WEAKEN_READABLE_AT_QUORUM)
       first_unacknowledged = quorum_end;
#endif
       finish_step()
     }
#if HAS_MARKERS
  :: d_step {  /* The acknowledgement. The markers may be in another lane than the slices. */
       first_unacknowledged < quorum_end && (!IS_SEQUENTIAL || fault_count + recoverer_count == 0) ->
       marker_batches = 0;
       FOR(each_batch, BATCH_COUNT) {
         marker_batches = marker_batches | (header_quorum_end[each_batch] > first_unacknowledged -> BIT(each_batch) : 0)
       }
#if defined(WEAKEN_MARKERS_ACROSS_LANES)
       COUNT_MEMBERS(((MEMBER(0, each_index).confirmed | MEMBER(1, each_index).confirmed) & marker_batches) != 0);
#else
       COUNT_MEMBERS((MEMBER(lane, each_index).confirmed & marker_batches) != 0);
#endif
       result = HAS(self_contained, first_unacknowledged) || count >= MARKER_QUORUM;
#if defined(WEAKEN_LOW_RATE_ACROSS_LANES)
       COUNT_MEMBERS(HAS(MEMBER(0, each_index).confirmed | MEMBER(1, each_index).confirmed, first_unacknowledged));
#else
       COUNT_MEMBERS(HAS(MEMBER(lane, each_index).confirmed, first_unacknowledged));
#endif
       result = result || (HAS(low_rate, first_unacknowledged) && count >= LOW_RATE_QUORUM);
       first_unacknowledged = first_unacknowledged + result;
       finish_step()
     }
#endif
#if HAS_READ_CONFIRMATION
  :: d_step {  /* The owner answers the read. No clock is involved. */
       read_state == LATE_READ ->
#if defined(WEAKEN_CONFIRMATION_ACROSS_LANES)
       COUNT_MEMBERS(MEMBER(0, each_index).has_confirmed_read + MEMBER(1, each_index).has_confirmed_read);
#else
       COUNT_MEMBERS(MEMBER(lane, each_index).has_confirmed_read);
#endif
       is_read_stale = count >= REQUIRED_CONFIRMATION_COUNT;
       assert(!is_read_stale)
     }
#endif
  :: d_step {
       lane == created_lane_count && CAN_UPDATE_LANES ->
       created_lane_count++;
       recorded_lanes = recorded_lanes | BIT(lane);
       used_lanes = used_lanes | BIT(lane);
       finish_step()
     }
  :: d_step {
       HAS(used_lanes, lane) && used_lanes != BIT(lane) && IS_RETIRABLE(lane) ->
       used_lanes = used_lanes & ~BIT(lane);
       retiring_lanes = retiring_lanes | BIT(lane)
     }
  :: d_step {
       HAS(retiring_lanes & recorded_lanes, lane) && CAN_UPDATE_LANES ->
#if !defined(WEAKEN_TRUNCATION_IS_NOT_RECORDED)
       recorded_truncation = owner_truncation;
#endif
#if defined(WEAKEN_RETIRED_LANE_IS_ADOPTED_AGAIN)
       used_lanes = used_lanes | BIT(lane);
#endif
       recorded_lanes = recorded_lanes & ~BIT(lane);
       finish_step()
     }
  od
}

/* A disk: node/lanes/lane_store.cc, and its answer as read by journal/recovery/journal_recovery.cc */

#define SELF MEMBER(lane, index)
/* With IS_SEQUENTIAL, all appends precede all faults, which precede all answers, which precede the decision. */
#define IS_BELOW_FAULT_LIMIT ((!IS_SEQUENTIAL || recoverer_count == 0) && fault_count < MAX_FAULT_COUNT && SELF.condition == INTACT && lane < created_lane_count)
#define CAN_FAIL (HAS_DETECTED_FAULTS && IS_BELOW_FAULT_LIMIT)
#define CAN_ANSWER (HAS(recovered_lanes, lane) && !SELF.is_final && phase != SERVING_DECIDED && (!IS_SEQUENTIAL || phase == FENCING))

proctype run_slice(byte lane; byte index; byte batch) {
  do
  :: d_step {
       batch < sealed_count && batch >= SELF.truncation && (HAS(used_lanes, lane) || HAS(sent[lane], batch)) &&
       (!IS_SEQUENTIAL || fault_count + recoverer_count == 0) &&
       (HAS_RESENDING || lane == batch) && IS_ACCEPTING(SELF) && !HAS(SELF.stored, batch) ->
       sent[lane] = sent[lane] | BIT(batch);
       SELF.stored = SELF.stored | BIT(batch);
       SELF.confirmed = SELF.confirmed | BIT(batch);
       finish_step()
     }
#if HAS_READ_CONFIRMATION
  :: d_step {  /* The owner counts the reply to an append, if the batch was first sent on this lane after the read arrived. */
       read_state != NO_READ && !SELF.has_confirmed_read &&
#if defined(WEAKEN_EARLIER_APPEND_CONFIRMS)
       HAS(SELF.confirmed, batch) ->
#elif defined(WEAKEN_APPEND_PASSES_FENCE)
       batch < sealed_count && !HAS(sent_before_read[lane], batch) && HAS(used_lanes, lane) ->
#else
       HAS(SELF.confirmed & ~sent_before_read[lane], batch) ->
#endif
       SELF.has_confirmed_read = true;
       finish_step()
     }
#endif
  :: d_step {
       CAN_FAIL && HAS(SELF.stored, batch) ->
       fault_count++;
       SELF.condition = CORRUPT;
       CLEAR_SPARES
       SELF.stored = SELF.stored & ~BIT(batch);
       finish_step()
     }
#if HAS_MARKERS
  :: d_step {  /* The recoverer stores a spare slice, which passes the fence. Here it has its member's own index. */
       !IS_SEQUENTIAL && phase >= DECIDING && batch >= recorded_kept_end && HAS(self_contained | low_rate, batch) && SELF.is_known_fenced &&
       HAS_VALID_INCARNATION(SELF) && !HAS(SELF.sequences, batch) && batch >= SELF.truncation ->
       COUNT_MEMBERS(HAS(MEMBER(0, each_index).sequences | MEMBER(LANE_COUNT - 1, each_index).sequences, batch));
       if
       :: count >= GET_DECODING_COUNT(batch) && count < GET_PROTECTED_COUNT(batch) ->
          SELF.stored = SELF.stored | BIT(batch);
          SELF.sequences = SELF.sequences | BIT(batch)
       :: else
       fi;
       finish_step()
     }
#endif
  :: d_step {  /* The disk returns to a state before this batch. */
       CAN_FAIL ->
       fault_count++;
       SELF.condition = ROLLED_BACK;
       CLEAR_SPARES
       SELF.stored = SELF.stored & BELOW(batch);
       SELF.is_fenced = false;
       SELF.truncation = 0;
       finish_step()
     }
  :: d_step {  /* The same with an unchanged incarnation. The disk registers again, and so learns of a closed journal. */
       HAS_UNDETECTED_ROLLBACKS && IS_BELOW_FAULT_LIMIT && (!HAS_ONLY_EFFECTIVE_FAULTS || (HAS(SELF.stored, batch) && !SELF.is_final)) ->
       fault_count++;
       undetected_count++;
       SELF.condition = ROLLED_BACK_UNDETECTED;
       CLEAR_SPARES
       SELF.stored = SELF.stored & BELOW(batch);
       FOR(each_batch, BATCH_COUNT) {  /* The lowest possible first_sequence_since_open, which allows the most discards. */
         SELF.unproven = SELF.unproven | (HAS(SELF.confirmed, each_batch) -> BELOW(each_batch + 1) : 0)
       }
#if defined(WEAKEN_REGISTRATION_RESTORES_NO_FENCE)
       SELF.is_fenced = false;
#else
       SELF.is_fenced = journal_state != OPEN;
#endif
       SELF.truncation = 0;
       finish_step()
     }
  od
}

/* Every disk restarts, and no renewal follows. */
proctype run_power_loss() {
  d_step {
    FOR(each_lane, LANE_COUNT) {
      FOR(each_index, MEMBER_COUNT) { MEMBER(each_lane, each_index).unproven = BELOW(UNBOUNDED) }
    }
    finish_step()
  }
}

#if defined(WEAKEN_ROLLED_BACK_COUNTS_AS_ABSENT)
#define IS_COMPLETE (SELF.condition != CORRUPT)
#elif defined(WEAKEN_CORRUPT_COUNTS_AS_ABSENT)
#define IS_COMPLETE (SELF.condition != ROLLED_BACK)
#else
#define IS_COMPLETE (SELF.condition == INTACT || SELF.condition == ROLLED_BACK_UNDETECTED)
#endif

proctype run_member(byte lane; byte index) {
  do
  :: d_step {  /* An append or a renewal delivers the watermark. */
       SELF.truncation < owner_truncation && lane < created_lane_count && IS_ACCEPTING(SELF) ->
       SELF.truncation = owner_truncation;
       SELF.stored = SELF.stored & ~BELOW(owner_truncation);
       finish_step()
     }
  :: d_step {
       CAN_FAIL ->
       fault_count++;
       SELF.condition = ERASED;
       CLEAR_SPARES
       SELF.stored = 0;
       SELF.is_fenced = false;
       SELF.truncation = 0;
       finish_step()
     }
#if HAS_READ_CONFIRMATION
  :: d_step {  /* The member handles a renewal that was sent after the read arrived. */
#if defined(WEAKEN_EARLIER_RENEWAL_CONFIRMS)
       HAS(used_lanes, lane) &&
#else
       HAS(read_lanes, lane) &&
#endif
       IS_ACCEPTING(SELF) && !SELF.has_confirmed_read ->
       SELF.has_confirmed_read = true;
       finish_step()
     }
#endif
  :: d_step {  /* RecoverLane. */
       CAN_ANSWER && SELF.condition != ERASED ->
       SELF.is_fenced = true;
       SELF.is_known_fenced = true;
       SELF.is_final = true;
       SELF.is_complete = IS_COMPLETE;
       SELF.sequences = SELF.stored;
       SELF.known_unproven = SELF.unproven;
#if HAS_SPARES
       SELF.known_spares = SELF.spares;
#endif
       SELF.known_truncation = SELF.truncation;
       finish_step()
     }
  :: d_step {  /* An operator has removed the disk. */
#if defined(WEAKEN_SILENT_COUNTS_AS_DESTROYED)
       CAN_ANSWER ->
#elif MAX_WRONG_REMOVAL_COUNT > 0
       CAN_ANSWER && (SELF.condition == ERASED || wrong_removal_count < MAX_WRONG_REMOVAL_COUNT) ->
       wrong_removal_count = wrong_removal_count + (SELF.condition != ERASED);
       fault_count = fault_count + (SELF.condition != ERASED);
#else
       CAN_ANSWER && SELF.condition == ERASED ->
#endif
       SELF.is_final = true;
#if defined(WEAKEN_ERASED_COUNTS_AS_ABSENT)
       SELF.is_complete = true;
#endif
       finish_step()
     }
  od
}

#if HAS_SPARES
/* The recoverer may choose any answering disk and any index, which includes the choice of choose_spare_write. */
proctype run_spare(byte lane; byte index; byte spare_index) {
  do
  :: d_step {
       recorded_kept_end == 0 && phase >= DECIDING && SELF.is_known_fenced && HAS_VALID_INCARNATION(SELF) &&
       !HAS(SELF.known_spares | (SELF.sequences << index), spare_index) ->
       decide_recovery();
       check_durable();
       if
       :: end > 0 && !is_durable ->
          SELF.spares = SELF.spares | BIT(spare_index);
          SELF.known_spares = SELF.known_spares | BIT(spare_index)
       :: else
       fi;
       finish_step()
     }
  od
}
#endif

/* The controller and the recoverers: controller/journals/journal_table.cc and gateway/ownership/journal_owner.cc */

inline clear_evidence() {
  FOR(each_lane, LANE_COUNT) {
    FOR(each_index, MEMBER_COUNT) {
      MEMBER(each_lane, each_index).is_known_fenced = false;
      MEMBER(each_lane, each_index).is_final = false;
      MEMBER(each_lane, each_index).is_complete = false;
      MEMBER(each_lane, each_index).sequences = 0;
      MEMBER(each_lane, each_index).known_unproven = 0;
#if HAS_SPARES
      MEMBER(each_lane, each_index).known_spares = 0;
#endif
      MEMBER(each_lane, each_index).known_truncation = 0
    }
  }
}

proctype run_takeover() {
  do
  :: d_step {  /* The controller may suspect a live gateway. It replaces a recoverer once that one's journal is decided. */
       recoverer_count < MAX_RECOVERER_COUNT ->
       recoverer_count++;
#if defined(WEAKEN_DECISION_IS_NOT_RECORDED)
       journal_state = RECOVERING;
       recorded_kept_end = 0;
       recorded_end = UNBOUNDED;
#else
       journal_state = MAX(journal_state, RECOVERING);
#endif
#if defined(WEAKEN_RECOVERER_IS_REPLACED_AT_ONCE)
       is_replaced_recoverer_serving = view.readable != 0;
#endif
       recovered_lanes = recorded_lanes;
       phase = FENCING;
       view.readable = 0;
       view.written = 0;
       clear_evidence();
       finish_step()
     }
  :: d_step {
       recoverer_count > 0 && phase == FENCING ->
       check_fenced();
#if MAX_WRONG_REMOVAL_COUNT > 0 && !defined(WEAKEN_NO_LEASE_WAIT_AFTER_REMOVAL)
       has_lease = has_lease && !(result && needs_lease_wait && journal_state != DECIDED);
#endif
       phase = (result -> DECIDING : FENCING)
     }
  :: d_step {
       phase == DECIDING || phase == SERVING_UNDECIDED ->
       decide_recovery();
       check_progress();
       check_kept_batches();
       if
       :: is_decided && IS_DECISION_RECORDED -> replay_batches(); clear_evidence(); phase = SERVING_DECIDED
       :: !is_decided && MAY_SERVE_UNDECIDED && phase == DECIDING -> serve_undecided()
       :: needs_operator && phase == SERVING_UNDECIDED -> allows_old_data = true  /* The operator's command. */
       :: !IS_DECISION_RECORDED && (is_decided || (!MAY_SERVE_UNDECIDED && phase == DECIDING)) -> record_decision()
       :: else
       fi;
       finish_step()
     }
  od
}

init {
  byte lane, index, batch, spare_index;
  atomic {
    run run_owner();
    run run_takeover();
#if HAS_POWER_LOSS
    run run_power_loss();
#endif
    FOR(lane, LANE_COUNT) {
      run run_lane(lane);
      FOR(index, MEMBER_COUNT) {
        run run_member(lane, index);
#if HAS_SPARES
        FOR(spare_index, MEMBER_COUNT) { run run_spare(lane, index, spare_index) }
#endif
        FOR(batch, BATCH_COUNT) { run run_slice(lane, index, batch) }
      }
    }
  }
}
