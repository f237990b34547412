/* The order of the writes to one volume: gateway/ownership/write_order.h.
 *
 * Each write has a connection of its own, and covers block 0, block 1 or both. Its client may close at any time. The
 * owner has credit for one large payload, which a write keeps until it ends. A lease lapses only if its holder has
 * stalled, and a stalled holder may continue at any time. Every action is one atomic step, and is never forced to run.
 *
 * test_write_order_model.py defines WRITE_COUNT, HAS_CLOSES, HAS_CREDIT, HAS_UNKNOWN_RANGES, and at most one WEAKEN_
 * macro, which removes one rule.
 */

#define FOR(variable) for (variable : 0 .. WRITE_COUNT - 1)

#define UNSENT 0
#define SENT 1     /* It waits in a socket. */
#define RESERVED 2
#define CHECKED 3  /* Its client was connected after it took the position. */
#define IN_TURN 4
#define WAITING 5  /* It has arrived, and holds the credit if it is large. */
#define STARTED 6
#define ENDED 7

typedef Write {
  byte state;
  byte blocks;           /* A bit mask. */
  byte older;            /* The writes that had a position when it took its own. */
  byte closed_before;    /* The writes whose clients had closed when it was sent. */
  byte overtaken_blocks;
  bool is_large;
  bool has_unknown_range;
  bool has_stalled;
  bool is_lost
}

Write write[WRITE_COUNT];
byte closed_clients;
byte forbidden_blocks[WRITE_COUNT];  /* Those that a write sent after its client's close has changed. */
bool is_credit_taken;

hidden byte other, candidate, is_blocked, can_advance, has_pending_write;
hidden byte is_later_write_replaced, is_deadlocked;

#define SELF write[index]
#define IS_RESERVED(number) (write[number].state >= RESERVED && write[number].state <= IN_TURN)
#define HAS_POSITION(number) (write[number].state >= RESERVED && write[number].state < ENDED && !write[number].is_lost)
#define IS_OLDER(number, later) (((write[later].older >> number) & 1) && HAS_POSITION(number))
#define OVERLAPS(number, later) \
  ((write[number].has_unknown_range && IS_RESERVED(number)) || (write[number].blocks & write[later].blocks) != 0)
#define HAS_LAPSED(number) (IS_RESERVED(number) && write[number].has_stalled)

/* For a turn, a write that has started is not waited for. */
inline find_blocker(later, is_turn) {
  is_blocked = false;
  FOR(other) {
    if
    :: IS_OLDER(other, later) && OVERLAPS(other, later) && !HAS_LAPSED(other) &&
#ifdef WEAKEN_TURN_AWAITS_ONLY_ARRIVALS
       !(is_turn && write[other].state >= WAITING)
#elif defined(WEAKEN_PAYLOAD_AWAITS_NO_TURN)
       !(is_turn)
#elif defined(WEAKEN_STARTED_WRITE_IS_NOT_AWAITED)
       write[other].state != STARTED
#else
       !(is_turn && write[other].state == STARTED)
#endif
       -> is_blocked = true
    :: else
    fi
  }
}

inline overtake_lapsed_positions() {
  FOR(other) {
    if
    :: IS_OLDER(other, index) && OVERLAPS(other, index) && HAS_LAPSED(other) ->
       if
       :: write[other].has_unknown_range ->
#ifndef WEAKEN_OVERTAKING_IS_NOT_RECORDED
          write[other].overtaken_blocks = write[other].overtaken_blocks | SELF.blocks;
#endif
          skip
       :: else ->
#ifndef WEAKEN_LAPSED_POSITION_STAYS
          write[other].is_lost = true;
#endif
          skip
       fi
    :: else
    fi
  }
}

/* If a write of a holder that has not stalled is pending, one such write can take a step. */
inline check_progress() {
  can_advance = false;
  has_pending_write = false;
  FOR(candidate) {
    if
    :: write[candidate].state >= RESERVED && write[candidate].state < ENDED && !HAS_LAPSED(candidate) ->
       has_pending_write = true;
       find_blocker(candidate, write[candidate].state == CHECKED);
       if
       :: write[candidate].state == CHECKED -> can_advance = can_advance || !is_blocked || !write[candidate].is_large
       :: write[candidate].state == IN_TURN -> can_advance = can_advance || !is_credit_taken || !write[candidate].is_large
       :: write[candidate].state == WAITING -> can_advance = can_advance || !is_blocked
       :: else -> can_advance = true
       fi
    :: else
    fi
  };
  is_deadlocked = has_pending_write && !can_advance;
  assert(!is_deadlocked)
}

inline end_write() {
  FOR(other) {
    write[other].older = write[other].older & ~(1 << index);
    write[other].closed_before = write[other].closed_before & ~(1 << index)
  };
  closed_clients = closed_clients & ~(1 << index);
  forbidden_blocks[index] = 0;
  SELF.state = ENDED;
  SELF.blocks = 0;
  SELF.older = 0;
  SELF.closed_before = 0;
  SELF.overtaken_blocks = 0;
  SELF.is_large = false;
  SELF.has_unknown_range = false;
  SELF.has_stalled = false;
  SELF.is_lost = false
}

proctype run_write(byte index) {
  do
  :: atomic {
       SELF.state == UNSENT && (index == 0 || write[(index + WRITE_COUNT - 1) % WRITE_COUNT].state != UNSENT) ->
       if :: SELF.blocks = 1 :: index > 0 -> SELF.blocks = 2 :: SELF.blocks = 3 fi;  /* The blocks are symmetric. */
       if :: HAS_CREDIT -> SELF.is_large = true :: HAS_UNKNOWN_RANGES -> SELF.has_unknown_range = true :: skip fi;
       SELF.closed_before = closed_clients;
       SELF.state = SENT
     }
  :: d_step { HAS_CLOSES && SELF.state != UNSENT && SELF.state != ENDED -> closed_clients = closed_clients | (1 << index) }
  :: d_step {
       SELF.state == SENT ->
       FOR(other) { SELF.older = SELF.older | ((HAS_POSITION(other) -> 1 : 0) << other) };
       SELF.state = RESERVED
     }
  :: d_step { IS_RESERVED(index) -> SELF.has_stalled = !SELF.has_stalled; check_progress() }
  :: d_step {
       SELF.state == RESERVED ->
       if
#ifndef WEAKEN_CLIENT_IS_NOT_CHECKED
       :: (closed_clients >> index) & 1 -> end_write()
#endif
       :: else -> SELF.state = CHECKED
       fi;
       check_progress()
     }
  :: d_step {
       SELF.state == CHECKED ->
       find_blocker(index, true);
       if
       :: !SELF.is_large -> SELF.state = IN_TURN
       :: SELF.is_large && !is_blocked -> overtake_lapsed_positions(); SELF.state = IN_TURN
       :: else
       fi;
       check_progress()
     }
  :: d_step {
       SELF.state == IN_TURN && !(SELF.is_large && is_credit_taken) ->
       if
       :: SELF.is_lost || (SELF.overtaken_blocks & SELF.blocks) != 0 -> end_write()
       :: else -> is_credit_taken = is_credit_taken || SELF.is_large; SELF.has_stalled = false; SELF.state = WAITING
       fi;
       check_progress()
     }
  :: d_step {
       SELF.state == WAITING ->
       find_blocker(index, false);
       if
       :: !is_blocked -> overtake_lapsed_positions(); SELF.state = STARTED
       :: else
       fi;
       check_progress()
     }
  :: d_step {
       SELF.state == STARTED ->
       is_later_write_replaced = (forbidden_blocks[index] & SELF.blocks) != 0;
       assert(!is_later_write_replaced);
       FOR(other) {
         if
         :: (SELF.closed_before >> other) & 1 -> forbidden_blocks[other] = forbidden_blocks[other] | SELF.blocks
         :: else
         fi
       };
       is_credit_taken = is_credit_taken && !SELF.is_large;
       end_write();
       check_progress()
     }
  od
}

init {
  atomic { FOR(other) { run run_write(other) } }
}
