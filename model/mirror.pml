/* The mirror of the controllers' log, and restores from it.

   A quorum is an ideal Raft log with one leader. It starts either empty or from a restore, and
   earlier quorums keep running. A write to a volume and the following read of its fence are separate
   steps, so any delay may separate them. Each quorum may switch once to a second set of volumes, and the
   disks of one quorum may return to an earlier state.

   A set has VOLUME_COUNT volumes. All but one confirm an entry, and a restore reads any two. Of three
   volumes, one may restart with an older or an empty disk, which also removes its fence. Its service then
   reports that it may have reverted. With BOTH_CONFIRM, a set of two volumes needs both for an entry, one
   may revert, and a restore may do without that one.

   An entry is a number that is never reused, and parent[] links it to the previous entry of its log.
   That link is the frame's hash chain, and the entry's depth is the frame's position. The property:
   the entries that have taken effect anywhere form one sequence, and a quorum that starts to serve has
   all that had taken effect when its check began. mirror-claims.pml has the writes that outlast a restart.

   Each WITHOUT_* macro removes one guard. */

/* Only two concurrent restores need that guard. */
#ifdef WITHOUT_CONDITIONAL_PUT
#undef QUORUM_COUNT
#define QUORUM_COUNT 3
#undef VOLUME_COUNT
#define VOLUME_COUNT 2
#endif

#define SET_COUNT (2 * QUORUM_COUNT)
#define SLOT_COUNT (MAX_ENTRIES + 2)
#define NO_ENTRY 0
#define NO_VOLUME 3

typedef Volume {
  byte frames[SLOT_COUNT];
  bit fenced;
  bit reverted
};

/* A state in the bucket or on the controllers' disks. */
typedef Snapshot {
  byte generation;
  byte entry;
  byte set
};

Volume volumes[3 * SET_COUNT];
bit deleted[SET_COUNT];
Snapshot newest;                    /* the snapshot with the highest index in the bucket */
byte generation_count;

byte parent[MAX_ENTRIES + 1];
byte depth_of[MAX_ENTRIES + 1];
byte next_set[MAX_ENTRIES + 1];     /* nonzero if the entry is a switch */
byte entry_count;
byte last_effective;
bit rolled_back;
hidden byte cursor;

#define VOLUME(s, v) volumes[3 * (s) + (v)]
#define NEXT_FRAME(v) VOLUME(state.set, v).frames[depth_of[state.entry] + 1]
#define HAS_NEXT_FRAME(v) (NEXT_FRAME(v) != NO_ENTRY && parent[NEXT_FRAME(v)] == state.entry)

inline copy_snapshot(source, target) {
  target.generation = source.generation; target.entry = source.entry; target.set = source.set
}

inline assert_ancestor(earlier, later) {
  cursor = later;
  do :: depth_of[cursor] > depth_of[earlier] -> cursor = parent[cursor] :: else -> break od;
  assert(cursor == earlier)
}

inline advance_state(e) {
  state.entry = e;
  state.set = (next_set[state.entry] != 0 -> next_set[state.entry] : state.set)
}

inline commit_entry(switch_target) {
  entry_count++;
  pending = entry_count;
  parent[pending] = state.entry; depth_of[pending] = depth_of[state.entry] + 1;
  next_set[pending] = switch_target
}

/* The progress of the pending entry on one volume. */
#define WRITTEN 1
#define CONFIRMED_AFTER_RESTART 2
#define CONFIRMED 3

inline clear_pending_entry() {
  pending = NO_ENTRY; step[0] = 0; step[1] = 0; step[2] = 0
}

/* A former leader may apply a confirmed entry after a restore has found it. */
inline reveal_entry(revealed) {
  if
  :: depth_of[revealed] >= depth_of[last_effective] -> assert_ancestor(last_effective, revealed); last_effective = revealed
  :: else -> assert_ancestor(revealed, last_effective)
  fi
}

inline apply_pending_entry() {
  reveal_entry(pending);
  advance_state(pending);
  clear_pending_entry()
}

#ifdef WITHOUT_FENCE_READ
#define CONFIRMS(v) true
#else
#define CONFIRMS(v) (!deleted[state.set] && !VOLUME(state.set, v).fenced)
#endif

#ifdef WITHOUT_WRITER_RESTART_CHECK
#define CONFIRMATION(v) CONFIRMED
#else
#define CONFIRMATION(v) (VOLUME(state.set, v).reverted -> CONFIRMED_AFTER_RESTART : CONFIRMED)
#endif

#ifdef WITHOUT_WRITE_QUORUM
#define WRITE_QUORUM 1
#elif defined(BOTH_CONFIRM)
#define WRITE_QUORUM 2
#else
#define WRITE_QUORUM (VOLUME_COUNT - 1)
#endif

#define COUNT_STEPS(minimum) ((step[0] >= minimum) + (step[1] >= minimum) + (step[2] >= minimum))

inline advance_writer(v) {
  v < VOLUME_COUNT && pending != NO_ENTRY &&
    ((step[v] == 0 && !deleted[state.set]) || (step[v] == WRITTEN && CONFIRMS(v))) ->
  if
  :: step[v] == 0 -> NEXT_FRAME(v) = pending; step[v] = WRITTEN
  :: else -> step[v] = CONFIRMATION(v)
  fi
}

/* The read blocks if the set is deleted, and the leader then never serves. */
#define PASSES_END_CHECK(v) (!deleted[state.set] && !VOLUME(state.set, v).fenced && !HAS_NEXT_FRAME(v))

#ifdef WITHOUT_FAILURE_ON_MISSING_VOLUME
#define RESTARTS_RESTORE false
#else
#define RESTARTS_RESTORE deleted[state.set]
#endif

inline read_frame(v) {
  if
  :: RESTARTS_RESTORE -> assert(!deleted[newest.set]); pending = NO_ENTRY; goto restore
  :: else -> pending = (v != skipped && !deleted[state.set] && HAS_NEXT_FRAME(v) -> NEXT_FRAME(v) : pending)
  fi
}

inline write_fence(v) {
  VOLUME(state.set, v).fenced = VOLUME(state.set, v).fenced || v != skipped
}

/* A restore that has read a restarted volume waits for the third. */
#if defined(WITHOUT_RESTORE_RESTART_CHECK) || defined(BOTH_CONFIRM)
#define MAY_SKIP true
#else
#define IS_TRUSTED(v) (v == skipped || !VOLUME(state.set, v).reverted)
#define MAY_SKIP (skipped == NO_VOLUME || (IS_TRUSTED(0) && IS_TRUSTED(1) && IS_TRUSTED(2)))
#endif

proctype run_quorum(byte id) {
  Snapshot state, disk_copy;
  byte pending, required, skipped;
  byte step[3];

  if
  :: atomic { /* Empty controllers. */
#ifndef WITHOUT_FIRST_START_CONDITION
       generation_count == 0 && id == 0 -> /* The quorums are symmetric. */
#endif
       state.set = 2 * id; generation_count = 1; copy_snapshot(state, newest); goto started }
  :: generation_count > 0
  fi;

restore:
  atomic { copy_snapshot(newest, state) }
fence_set:
  if
  :: skipped = 2
#if VOLUME_COUNT == 3
  :: skipped = 0 /* Only volume 0 reverts, so the others are symmetric. */
  :: skipped = NO_VOLUME
#elif defined(BOTH_CONFIRM)
  :: skipped = 0
#endif
  fi;
#ifndef WITHOUT_FENCE_BEFORE_READ
  write_fence(0);
#ifndef WITHOUT_TWO_FENCES
  write_fence(1);
#endif
#if VOLUME_COUNT == 3
  write_fence(2);
#endif
#endif
  do
  :: atomic { read_frame(0) }
#ifndef WITHOUT_TWO_READS
     atomic { read_frame(1) }
#endif
#if VOLUME_COUNT == 3
     atomic { read_frame(2) }
#endif
     atomic {
       if
       :: pending == NO_ENTRY -> MAY_SKIP; break
       :: else ->
          advance_state(pending); pending = NO_ENTRY;
#ifndef WITHOUT_FENCE_AFTER_SWITCH
          if :: next_set[state.entry] != 0 -> goto fence_set :: else fi
#endif
       fi }
  od;
#ifdef WITHOUT_FENCE_BEFORE_READ
  write_fence(0); write_fence(1); write_fence(2);
#endif
  atomic {
    skipped = 0;
#ifndef WITHOUT_CONDITIONAL_PUT
    if :: generation_count > state.generation + 1 -> goto restore :: else fi;
#endif
    state.generation++; state.set = 2 * id;
    generation_count = state.generation + 1; copy_snapshot(state, newest) }

started:
  atomic { copy_snapshot(state, disk_copy) }
check_mirror:
  required = last_effective;
#ifndef WITHOUT_END_CHECK
  PASSES_END_CHECK(0);
#ifndef WITHOUT_ALL_END_CHECKS
  PASSES_END_CHECK(1);
#endif
#if VOLUME_COUNT == 3
  PASSES_END_CHECK(2);
#endif
#endif
  d_step { /* Entries that a restore found, but that no leader had confirmed, take effect now. */
    assert_ancestor(required, state.entry); required = NO_ENTRY;
    reveal_entry(state.entry) }

  do
  :: d_step { pending == NO_ENTRY && entry_count < MAX_ENTRIES -> commit_entry(0) }
  :: d_step { pending == NO_ENTRY && entry_count < MAX_ENTRIES && state.set == 2 * id ->
       commit_entry(2 * id + 1) }
  :: d_step { advance_writer(0) }
  :: d_step { advance_writer(1) }
  :: d_step { advance_writer(2) }
#if defined(WITHOUT_MIRROR_WAIT)
  :: d_step { pending != NO_ENTRY -> apply_pending_entry() }
#elif defined(WITHOUT_SWITCH_IN_OLD_SET)
  :: d_step { next_set[pending] != 0 -> apply_pending_entry() }
#endif
  :: d_step { COUNT_STEPS(CONFIRMED) >= WRITE_QUORUM || COUNT_STEPS(CONFIRMED_AFTER_RESTART) == VOLUME_COUNT ->
       apply_pending_entry() }
  :: d_step { /* A backup. Those of an earlier generation have lower indexes than the newest. */
       state.generation == newest.generation && depth_of[state.entry] > depth_of[newest.entry] ->
       copy_snapshot(state, newest) }
  :: d_step { /* The deletion of the retired set. */
       state.set != 2 * id && !deleted[2 * id]
#ifndef WITHOUT_BACKUP_BEFORE_DELETION
       && newest.set != 2 * id
#endif
       -> deleted[2 * id] = 1 }
  :: d_step { !rolled_back && disk_copy.entry != state.entry -> copy_snapshot(state, disk_copy) }
  :: atomic { !rolled_back ->
       rolled_back = 1; copy_snapshot(disk_copy, state); clear_pending_entry();
       goto check_mirror }
  od
}

/* The volume loses its fence, and its frames from any position on. */
proctype revert_volume() {
  byte set, position;
  atomic {
    select (set : 0 .. SET_COUNT - 1);
    select (position : 1 .. MAX_ENTRIES + 1);
    VOLUME(set, 0).reverted = 1; VOLUME(set, 0).fenced = 0;
    do
    :: position < SLOT_COUNT -> VOLUME(set, 0).frames[position] = NO_ENTRY; position++
    :: else -> break
    od;
    set = 0 }
}

init {
  byte id;
  atomic {
    for (id : 0 .. QUORUM_COUNT - 1) { run run_quorum(id) }
#if VOLUME_COUNT == 3 || defined(BOTH_CONFIRM)
    run revert_volume()
#endif
  }
}
