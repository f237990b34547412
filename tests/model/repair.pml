/* One chunk of one range, whose writer races with the moves of repair. journal/design/protocol-model.md justifies the
 * abstractions.
 *
 * Every action is one atomic step, and is never forced to run. Each fragment index has a sequence of homes, each a disk
 * of its own. Those from first_home to last_home are in the range, and the last is in the layout.
 *
 * test_repair_model.py defines the sizes, the quorums, and at most one WEAKEN_ macro, which removes one rule.
 */

#define FOR(variable, count) for (variable : 0 .. (count) - 1)
#define HOME_COUNT (MAX_MOVE_COUNT + 1)
#define LAYOUT_MEMBER(index) column[index].home[column[index].last_home]

/* What the running task knows of a home. */
#define UNREACHED 0
#define LISTED_EMPTY 1
#define LISTED_HOLDING 2

typedef Home {
  bool is_writer_target;  /* It is in the layout that the writer uses. */
  bool refuses_writer;    /* It has a fence above the writer's version. */
  bool holds_fragment;
  byte listing
}

typedef Column {
  Home home[HOME_COUNT];
  byte first_home;
  byte last_home;
  bool is_confirmed;  /* The writer has a successful reply for this index. */
  bool is_complete    /* The running task has done what it can for the layout member. */
}

Column column[MEMBER_COUNT];
byte move_count;
byte fault_count;
bool has_writer;
bool is_writer_stale;  /* The range has changed since the writer read it. */

/* The running task. */
bool has_listing_ended;
bool is_unrecoverable;

/* History: a move that the writer did not know of was committed without the fragment. */
bool has_incomplete_commit;

hidden byte each_index, each_home, count, any_count, all_count, source_count, has_any, has_all, has_source;
hidden byte has_unreached_home, is_listed;
hidden byte is_acknowledged_fragment_missing;

c_decl { static int compare_columns(const void* left, const void* right); }
c_code { static int compare_columns(const void* left, const void* right) { return memcmp(left, right, sizeof(now.column[0])); } }

/* Checks the property. Then sorts the columns, because no rule depends on a fragment index. */
inline finish_step() {
  count = 0;
  FOR(each_index, MEMBER_COUNT) { count = count + column[each_index].is_confirmed }
  is_acknowledged_fragment_missing = count >= WRITE_QUORUM && has_incomplete_commit;
  assert(!is_acknowledged_fragment_missing);
  c_code { qsort(now.column, sizeof(now.column) / sizeof(now.column[0]), sizeof(now.column[0]), compare_columns); }
}

inline start_task() {
  has_listing_ended = false;
  is_unrecoverable = false;
  FOR(each_index, MEMBER_COUNT) {
    column[each_index].is_complete = false;
    FOR(each_home, HOME_COUNT) { column[each_index].home[each_home].listing = UNREACHED }
  }
}

#define EACH_HOME column[each_index].home[each_home]
#define IS_SOURCE(home) (home.listing == LISTED_HOLDING && home.holds_fragment)

/* Sets any_count and all_count as has_fence_quorum of node/repair/repair_inventory.cc does, and the other summaries. */
inline summarize_listings() {
  any_count = 0;
  all_count = 0;
  source_count = 0;
  has_unreached_home = false;
  is_listed = false;
  FOR(each_index, MEMBER_COUNT) {
    has_any = false;
    has_all = true;
    has_source = false;
    for (each_home : column[each_index].first_home .. column[each_index].last_home) {
      has_any = has_any || EACH_HOME.listing != UNREACHED;
      has_all = has_all && EACH_HOME.listing != UNREACHED;
      has_source = has_source || IS_SOURCE(EACH_HOME);
      is_listed = is_listed || EACH_HOME.listing == LISTED_HOLDING
    }
    has_unreached_home = has_unreached_home || !has_all;
#if defined(WEAKEN_FORMER_HOMES_ARE_OPTIONAL)
    has_all = LAYOUT_MEMBER(each_index).listing != UNREACHED;
#endif
    any_count = any_count + has_any;
    all_count = all_count + has_all;
    source_count = source_count + has_source
  }
}

#define SELF column[index].home[position]
#define IS_IN_RANGE (position >= column[index].first_home && position <= column[index].last_home)

/* A disk: node/fragments/fragment_store.cc */
proctype run_home(byte index; byte position) {
  do
  :: d_step {  /* The writer's request may arrive at any time, also after the disk has left the range. */
       SELF.is_writer_target && !SELF.refuses_writer && !column[index].is_confirmed ->
       SELF.holds_fragment = true;
       column[index].is_confirmed = true;
       finish_step()
     }
  :: d_step {  /* FenceRange. */
       IS_IN_RANGE && move_count > 0 && !has_listing_ended && SELF.listing == UNREACHED ->
#if !defined(WEAKEN_LISTING_SETS_NO_FENCE)
       SELF.refuses_writer = SELF.is_writer_target && is_writer_stale;
#endif
       SELF.listing = (SELF.holds_fragment -> LISTED_HOLDING : LISTED_EMPTY);
       finish_step()
     }
  :: d_step {  /* A rollback. A disk that is dead or erased is one that never answers again. */
       IS_IN_RANGE && fault_count < MAX_FAULT_COUNT && (SELF.holds_fragment || SELF.refuses_writer) ->
       fault_count++;
       SELF.holds_fragment = false;
       SELF.refuses_writer = false;
       finish_step()
     }
  od
}

#define IS_MOVING (column[index].first_home < column[index].last_home)

proctype run_index(byte index) {
  do
  :: d_step {  /* The controller records a move, which supersedes the running task. */
       move_count < MAX_MOVE_COUNT ->
       move_count++;
       column[index].last_home++;
       is_writer_stale = has_writer;
       start_task();
       finish_step()
     }
  :: d_step {  /* node/repair/repair_chunk.cc copies or decodes the fragment. */
       has_listing_ended && IS_MOVING && !column[index].is_complete && LAYOUT_MEMBER(index).listing != UNREACHED ->
       summarize_listings();
       has_source = false;
       for (each_home : column[index].first_home .. column[index].last_home) {
         has_source = has_source || IS_SOURCE(column[index].home[each_home])
       }
       is_unrecoverable = is_unrecoverable || (is_listed && source_count < DATA_COUNT);
       LAYOUT_MEMBER(index).holds_fragment = LAYOUT_MEMBER(index).holds_fragment || has_source || source_count >= DATA_COUNT;
       /* A later rollback of the new home is a fault, which controller/repair/repair_scanner.cc reports. */
       LAYOUT_MEMBER(index).listing = (has_source || source_count >= DATA_COUNT -> LISTED_HOLDING : LAYOUT_MEMBER(index).listing);
       column[index].is_complete = true;
       finish_step()
     }
  :: d_step {  /* RepairQueue::apply_response commits the move or holds it. The former homes then drop their fragments. */
       IS_MOVING && column[index].is_complete ->
       summarize_listings();
#if defined(WEAKEN_COMMIT_IS_NEVER_HELD)
       has_unreached_home = false;
#endif
       if
       :: is_unrecoverable && has_unreached_home
       :: else ->
          has_incomplete_commit = has_incomplete_commit ||
              (has_writer && !LAYOUT_MEMBER(index).is_writer_target && LAYOUT_MEMBER(index).listing != LISTED_HOLDING);
          for (each_home : column[index].first_home .. column[index].last_home - 1) {
            column[index].home[each_home].holds_fragment = false
          }
          column[index].first_home = column[index].last_home;
          is_writer_stale = has_writer
       fi;
       start_task();
       finish_step()
     }
  od
}

proctype run_range() {
  do
  :: d_step {  /* The writer reads the map. */
       !has_writer ->
       has_writer = true;
       FOR(each_index, MEMBER_COUNT) { LAYOUT_MEMBER(each_index).is_writer_target = true }
       finish_step()
     }
  :: d_step {  /* The other homes time out. Without a quorum the task fails, and the next one starts. */
       !has_listing_ended ->
       summarize_listings();
       if
       :: any_count >= DATA_COUNT && all_count >= FENCE_QUORUM -> has_listing_ended = true
       :: else -> start_task()
       fi;
       finish_step()
     }
  :: d_step { has_listing_ended -> start_task(); finish_step() }
  od
}

init {
  byte index, position;
  atomic {
    run run_range();
    FOR(index, MEMBER_COUNT) {
      run run_index(index);
      FOR(position, HOME_COUNT) { run run_home(index, position) }
    }
  }
}
