/*
 * The control log (docs/formats/control-state.md): leaders that verify, commit and copy; a change of the holders;
 * an etcd that returns to any earlier content; holders that are erased or rolled back; and recovery.
 *
 * A state is the set of the changes that it contains. Disks 0 to HOLDER_COUNT - 1 are the first holders, and the one
 * change of the holders replaces REPLACED_COUNT of them. A quorum of answers is collected one disk at a time, so
 * everything interleaves with it. A controller that never moves again is paused or dead. A leader that lost its etcd
 * keeps committing, as if that etcd still ran elsewhere.
 */

#ifndef WEAKEN_LEADER_SKIPS_PROOF
#define WEAKEN_LEADER_SKIPS_PROOF 0
#endif
#ifndef WEAKEN_HOLDERS_IGNORE_TERMS
#define WEAKEN_HOLDERS_IGNORE_TERMS 0
#endif
#ifndef WEAKEN_ERASED_HOLDER_COUNTS
#define WEAKEN_ERASED_HOLDER_COUNTS 0
#endif
#ifndef WEAKEN_NO_JOINT_QUORUM
#define WEAKEN_NO_JOINT_QUORUM 0
#endif

#define DISK_COUNT (HOLDER_COUNT + REPLACED_COUNT)
#define OLD_HOLDERS ((1 << HOLDER_COUNT) - 1)
#define NEW_HOLDERS (OLD_HOLDERS << REPLACED_COUNT)
#define OLD 0
#define JOINT 1
#define NEW 2
#define EPOCH_STRIDE 8
#define MAX_STATE_COUNT 16

#define count_disks(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1) + ((mask) >> 4 & 1))
#define has_quorum(mask, state, size) \
  ((holders[state] == NEW || (holders[state] == JOINT && WEAKEN_NO_JOINT_QUORUM) || \
    count_disks(mask & OLD_HOLDERS) >= size) && \
   (holders[state] == OLD || count_disks(mask & NEW_HOLDERS) >= size))
#define is_before(first, second) \
  (state_term[first] < state_term[second] || (state_term[first] == state_term[second] && first < second))

/* States are numbered in the order of their creation. State 0 is no state, and state 1 is the first. */
byte changes[MAX_STATE_COUNT];
byte state_term[MAX_STATE_COUNT];
byte holders[MAX_STATE_COUNT];
byte state_count = 2;
byte change_count;

byte etcd_state = 1;
byte etcd_term = 1;
byte disk_state[DISK_COUNT];
byte disk_term[DISK_COUNT];
byte disk_writer[DISK_COUNT];
byte acted_changes;  /* Those whose effect has left a leader. */
byte erased_disks;   /* They have new UUIDs, so they take no copy. */
byte fault_count;
byte etcd_loss_count;
bool is_history_forked;

inline add_state(added_changes, next_holders) {
  changes[state_count] = changes[state] | added_changes;
  holders[state_count] = next_holders;
  state_term[state_count] = term;
  state = state_count;
  state_count++;
  copied_disks = 0;
  if
  :: etcd_term == term -> etcd_state = state
  :: else
  fi
}

#define accepts_term(disk) \
  (WEAKEN_HOLDERS_IGNORE_TERMS || term > disk_term[disk] || (term == disk_term[disk] && disk_writer[disk] == _pid))

inline accept_writer(disk) {
  disk_term[disk] = term;
  disk_writer[disk] = _pid
}

#define FOR_ANY_DISK(step) :: step(0) :: step(1) :: step(2) :: step(3) :: step(4)

#define FENCE_FOR_RECOVERY(disk) d_step { \
  disk < DISK_COUNT && !(opened_disks >> disk & 1) && accepts_term(disk) && \
      (disk_state[disk] != 0 || WEAKEN_ERASED_HOLDER_COUNTS) -> \
  accept_writer(disk); \
  opened_disks = opened_disks | 1 << disk; \
  state = (is_before(state, disk_state[disk]) -> disk_state[disk] : state) }

#define OPEN_FOR_PROOF(disk) d_step { \
  disk < DISK_COUNT && !(opened_disks >> disk & 1) && accepts_term(disk) && !is_before(state, disk_state[disk]) && \
      (disk_state[disk] != 0 || WEAKEN_ERASED_HOLDER_COUNTS) -> \
  accept_writer(disk); \
  opened_disks = opened_disks | 1 << disk }

#define COPY_STATE(disk) d_step { \
  disk < DISK_COUNT && !(erased_disks >> disk & 1) && disk_state[disk] != state && accepts_term(disk) && \
      !is_before(state, disk_state[disk]) -> \
  accept_writer(disk); \
  disk_state[disk] = state; \
  copied_disks = copied_disks | 1 << disk; \
  if \
  :: has_quorum(copied_disks, state, WRITE_QUORUM) -> \
     is_history_forked = (acted_before & ~changes[state]) != 0 || \
                         ((acted_changes & ~changes[state]) != 0 && (changes[state] & ~acted_changes) != 0); \
     assert(!is_history_forked); \
     acted_changes = acted_changes | changes[state] \
  :: else \
  fi }

/* One term. Its state must contain all that was acted on before it began, and must not fork from any other. */
proctype Controller(bool is_first) {
  byte term, state, opened_disks, copied_disks, acted_before;
  if
  :: atomic { is_first -> term = 1; state = 1; copied_disks = OLD_HOLDERS; goto lead }
  :: d_step { !is_first && etcd_state != 0 -> etcd_term++; term = etcd_term; state = etcd_state; acted_before = acted_changes }
  :: d_step { !is_first && etcd_loss_count > 0 -> term = _pid * EPOCH_STRIDE; acted_before = acted_changes };
     do
     FOR_ANY_DISK(FENCE_FOR_RECOVERY)
     :: d_step { state != 0 && has_quorum(opened_disks, state, READ_QUORUM) -> etcd_term = term }; goto commit
     od
  fi;
  do
  FOR_ANY_DISK(OPEN_FOR_PROOF)
  :: WEAKEN_LEADER_SKIPS_PROOF || has_quorum(opened_disks, state, READ_QUORUM) -> break
  od;
commit:
  atomic { opened_disks = 0; add_state(0, holders[state]) };
lead:
  do
  FOR_ANY_DISK(COPY_STATE)
  :: d_step { change_count < MAX_CHANGE_COUNT -> add_state(1 << change_count, holders[state]); change_count++ }
  :: d_step {
       REPLACED_COUNT > 0 && holders[state] != NEW && has_quorum(copied_disks, state, WRITE_QUORUM) ->
       add_state(0, holders[state] + 1)
     }
  od
}

/* A damaged disk is erased, loses only its log, or returns to its first content. It forgets the terms it accepted. */
#define DAMAGE_DISK(disk) atomic { \
  disk < DISK_COUNT && fault_count < MAX_FAULT_COUNT -> \
  fault_count++; \
  disk_term[disk] = 0; \
  disk_writer[disk] = 0; \
  if \
  :: disk_state[disk] = 0; erased_disks = erased_disks | 1 << disk \
  :: HAS_ROLLBACKS -> disk_state[disk] = 0 \
  :: HAS_ROLLBACKS && disk < HOLDER_COUNT -> disk_state[disk] = 1 \
  fi }

init {
  byte index;
  atomic {
    state_term[1] = 1;
    for (index : 0 .. HOLDER_COUNT - 1) {
      disk_state[index] = 1;
      disk_term[index] = 1;
      disk_writer[index] = 1
    }
    for (index : 1 .. TERM_COUNT) { run Controller(index == 1) }
    index = 0
  }
  do
  FOR_ANY_DISK(DAMAGE_DISK)
  :: atomic {
       etcd_loss_count < MAX_ETCD_LOSS_COUNT ->
       etcd_loss_count++;
       select(index : 0 .. state_count - 1);
       etcd_state = index;
       etcd_term = state_term[index];
       index = 0
     }
  od
}
