/* The ownership of one volume: attach, release, adoption and a fence.
 * journal/design/protocol-model.md justifies the abstractions.
 *
 * Every action is one atomic step, and is never forced to run. Each gateway has one journal, with the gateway's index.
 * journal.pml shows what this model assumes of a journal: once it is decided, its owner neither acknowledges nor reads,
 * and the recoverer has all of its acknowledged records. The content of the volume is the number of its last write.
 *
 * test_handoff_model.py defines the sizes, and at most one WEAKEN_ macro, which removes one rule.
 */

#define FOR(variable, count) for (variable : 0 .. (count) - 1)
#define EPOCH_COUNT (MAX_EPOCH + 1)
#define NONE 255

/* wire::JournalState. */
#define OPEN 0
#define RECOVERING 1
#define DECIDED 2

/* Volume::Phase. CARRIED is a recovered volume whose records are in the recoverer's journal. */
#define CLOSED 0
#define RECOVERED 1
#define CARRIED 2
#define SERVING 3
#define DRAINING 4
#define RELEASING 5

/* A request is never withdrawn, so it can arrive late and repeatedly. Each is kept under its from_epoch. */
typedef Gateway {
  byte phase;
  byte epoch;
  byte content;
  byte used_epoch;
  byte adopted_journal = NONE;
  bool has_pending_write;
  bool knows_fence;
  bool has_fenced_write;  /* A pending write may be that of a session from before the fence. */
  byte journal_state;
  byte recoverer = NONE;
  byte last_record[EPOCH_COUNT];  /* The journal's newest content of each epoch, or 0. */
  bool has_sent_attach[EPOCH_COUNT];
  byte released_root[EPOCH_COUNT] = NONE;
  byte adoption_source[EPOCH_COUNT] = NONE
}

/* Every version of the catalog's record, because a gateway may read any of them late. */
typedef Record { byte journal = NONE; byte root; bool is_fenced }

Gateway gateway[GATEWAY_COUNT];
Record record[EPOCH_COUNT];
byte current_epoch;
byte acknowledged_count;
bool is_fence_committed, is_fence_confirmed;

hidden byte each_gateway, each_epoch;
hidden byte is_read_stale, has_second_writer, is_fenced_write_applied;

#define SELF gateway[index]
#define CURRENT record[current_epoch]
#define HAS_LEASE(index) (gateway[index].journal_state != DECIDED)

/* Reads at every gateway that would answer. */
inline finish_step() {
  FOR(each_gateway, GATEWAY_COUNT) {
    is_read_stale = HAS_LEASE(each_gateway) && gateway[each_gateway].phase != CLOSED &&
#if !defined(WEAKEN_RELEASING_VOLUME_IS_READABLE)
                    gateway[each_gateway].phase != RELEASING &&
#endif
                    gateway[each_gateway].content != acknowledged_count;
    assert(!is_read_stale)
  }
  skip  /* A d_step cannot end with a loop. */
}

inline close_volume() {
  SELF.phase = CLOSED;
  SELF.epoch = 0;
  SELF.content = 0;
  SELF.knows_fence = false;
  SELF.adopted_journal = NONE
}

/* VolumeCatalog::move_volume, after its conditions have held. */
inline move_volume(to_journal, new_root) {
  record[current_epoch + 1].journal = to_journal;
  record[current_epoch + 1].root = new_root;
  record[current_epoch + 1].is_fenced = is_fence_committed;
  current_epoch++;
  finish_step()
}

#if defined(WEAKEN_MOVE_IGNORES_EPOCH)
#define IS_CURRENT(from_journal) (CURRENT.journal == from_journal && current_epoch < MAX_EPOCH)
#else
#define IS_CURRENT(from_journal) (CURRENT.journal == from_journal && current_epoch < MAX_EPOCH && current_epoch == epoch)
#endif
#define MAY_CALL (SELF.journal_state == OPEN)
#if defined(WEAKEN_USED_EPOCH_IS_INSTALLED_AGAIN)
#define IS_NEW_EPOCH (SELF.phase == CLOSED)
#else
#define IS_NEW_EPOCH (epoch > SELF.used_epoch)
#endif
#define SOURCE gateway[SELF.adoption_source[epoch]]

/* What concerns one version of the record: gateway/ownership/journal_owner.cc and JournalTable::move_volumes. */
proctype run_epoch(byte index; byte epoch) {
  do
  :: d_step { epoch <= current_epoch && record[epoch].journal == NONE -> SELF.has_sent_attach[epoch] = true }
  :: d_step { SELF.has_sent_attach[epoch] && MAY_CALL && IS_CURRENT(NONE) -> move_volume(index, CURRENT.root) }
  :: d_step {
       SELF.released_root[epoch] != NONE && MAY_CALL && IS_CURRENT(index) -> move_volume(NONE, SELF.released_root[epoch])
     }
  :: d_step {
       SELF.adoption_source[epoch] != NONE && MAY_CALL && IS_CURRENT(SELF.adoption_source[epoch]) &&
       SOURCE.recoverer == index -> move_volume(index, CURRENT.root)
     }
  :: d_step {  /* install_volume. */
       epoch <= current_epoch && record[epoch].journal == index && IS_NEW_EPOCH && HAS_LEASE(index) ->
       SELF.phase = SERVING;
       SELF.epoch = epoch;
       SELF.used_epoch = epoch;
       SELF.content = record[epoch].root;
       SELF.knows_fence = record[epoch].is_fenced;
       finish_step()
     }
  od
}

#define OTHER gateway[other]

/* The takeover of the other gateway's journal: controller/journals/journal_table.cc and JournalOwner::recover_volume. */
proctype run_takeover(byte index; byte other) {
  do
  :: d_step {
       SELF.journal_state == OPEN && (OTHER.recoverer == NONE || !HAS_LEASE(OTHER.recoverer)
#if defined(WEAKEN_RECOVERER_IS_REPLACED_AT_ONCE)
                                      || OTHER.recoverer != index
#endif
       ) ->
       OTHER.recoverer = index;
       OTHER.journal_state = (OTHER.journal_state == OPEN -> RECOVERING : OTHER.journal_state)
     }
  :: d_step { OTHER.recoverer == index && SELF.journal_state == OPEN -> OTHER.journal_state = DECIDED }
  :: d_step {
       OTHER.recoverer == index && OTHER.journal_state == DECIDED && CURRENT.journal == other && HAS_LEASE(index) &&
       current_epoch < MAX_EPOCH && SELF.used_epoch <= current_epoch ->
       SELF.phase = RECOVERED;
       SELF.epoch = current_epoch + 1;
       SELF.used_epoch = SELF.epoch;
       SELF.adopted_journal = other;
       SELF.content = CURRENT.root;
       SELF.knows_fence = false;  /* The listing may precede the fence. */
#if defined(WEAKEN_REPLAY_IGNORES_EPOCH)
       FOR(each_epoch, EPOCH_COUNT) {
#else
       for (each_epoch : current_epoch .. current_epoch) {
#endif
         SELF.content = (OTHER.last_record[each_epoch] != 0 -> OTHER.last_record[each_epoch] : SELF.content)
       }
       finish_step()
     }
  od
}

/* gateway/ownership/volume_moves.cc */
proctype run_gateway(byte index) {
  do
  :: d_step {
       SELF.phase == SERVING && acknowledged_count < MAX_WRITE_COUNT ->
       SELF.has_pending_write = true;
       SELF.has_fenced_write = SELF.has_fenced_write || !SELF.knows_fence
     }
#if defined(HAS_FENCE)
  :: d_step { is_fence_committed = true }  /* controller/http/fence_api.cc */
  :: d_step { is_fence_committed && CURRENT.journal == NONE -> is_fence_confirmed = true }
  :: d_step { is_fence_committed && SELF.phase != CLOSED -> SELF.knows_fence = true }
  :: d_step {
#if !defined(WEAKEN_FENCE_AWAITS_NO_WRITES)
       !SELF.has_fenced_write &&
#endif
#if !defined(WEAKEN_FENCE_IGNORES_EPOCH)
       SELF.epoch == current_epoch &&
#endif
       SELF.knows_fence && CURRENT.journal == index -> is_fence_confirmed = true
     }
#endif
  :: d_step {
       SELF.has_pending_write && HAS_LEASE(index) ->
       has_second_writer = CURRENT.journal != index || current_epoch != SELF.epoch;
       assert(!has_second_writer);
       is_fenced_write_applied = SELF.has_fenced_write && is_fence_confirmed;
       assert(!is_fenced_write_applied);
       SELF.has_fenced_write = false;
       SELF.has_pending_write = false;
       acknowledged_count++;
       SELF.content = acknowledged_count;
       SELF.last_record[SELF.epoch] = acknowledged_count;
       finish_step()
     }
  :: d_step { SELF.phase == SERVING -> SELF.phase = DRAINING }
  :: d_step { SELF.phase == DRAINING -> SELF.phase = SERVING }
  :: d_step {
#if !defined(WEAKEN_WRITES_ARE_NOT_DRAINED)
       !SELF.has_pending_write &&
#endif
       SELF.phase == DRAINING ->
       SELF.phase = RELEASING;
       SELF.released_root[SELF.epoch] = SELF.content
     }
#if defined(WEAKEN_UNANSWERED_RELEASE_IS_ABANDONED)
  :: d_step { SELF.phase == RELEASING -> SELF.phase = SERVING; finish_step() }
#endif
  :: d_step { SELF.phase == RELEASING && current_epoch > SELF.epoch -> close_volume() }
  :: d_step {
       SELF.phase == RECOVERED && HAS_LEASE(index) ->
#if !defined(WEAKEN_ADOPTION_CARRIES_NOTHING)
       SELF.last_record[SELF.epoch] = SELF.content;
#endif
       SELF.adoption_source[SELF.epoch - 1] = SELF.adopted_journal;
       SELF.phase = CARRIED
     }
  :: d_step {  /* The reply to the adoption. */
       SELF.phase == CARRIED && current_epoch >= SELF.epoch ->
#if !defined(WEAKEN_ADOPTION_IGNORES_FENCE)
       SELF.knows_fence = SELF.knows_fence || record[SELF.epoch].is_fenced;
#endif
       if
       :: record[SELF.epoch].journal == index -> SELF.phase = SERVING; SELF.adopted_journal = NONE
       :: else -> close_volume()
       fi
     }
  od
}

init {
  byte index, other, epoch;
  atomic {
    FOR(index, GATEWAY_COUNT) {
      run run_gateway(index);
      FOR(epoch, EPOCH_COUNT) { run run_epoch(index, epoch) }
      FOR(other, GATEWAY_COUNT) {
        if
        :: other != index -> run run_takeover(index, other)
        :: else
        fi
      }
    }
  }
}
