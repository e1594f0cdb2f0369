/* The mirror of the controllers' log, and restores from it.

   A quorum is an ideal Raft log with one leader. It starts either empty or from a restore, and
   earlier quorums keep running. A write to a volume and the following read of its fence are separate
   steps, so any delay may separate them. Each quorum may switch once to a second pair, and the disks of
   one quorum may return to an earlier state.

   An entry is a number that is never reused, and parent[] links it to the previous entry of its log.
   That link is the frame's hash chain, and the entry's depth is the frame's position. The property:
   the entries that have taken effect anywhere form one sequence, and a quorum that starts to serve has
   all that had taken effect when its check began.

   Each WITHOUT_* macro removes one guard. */

#define PAIR_COUNT (2 * QUORUM_COUNT)
#define SLOT_COUNT (MAX_ENTRIES + 2)
#define NO_ENTRY 0

typedef Volume {
  byte frames[SLOT_COUNT];
  bit fenced
};

/* A state in the bucket or on the controllers' disks. */
typedef Snapshot {
  byte generation;
  byte entry;
  byte pair
};

Volume volumes[2 * PAIR_COUNT];
bit deleted[PAIR_COUNT];
Snapshot newest;                    /* the snapshot with the highest index in the bucket */
byte generation_count;

byte parent[MAX_ENTRIES + 1];
byte depth_of[MAX_ENTRIES + 1];
byte next_pair[MAX_ENTRIES + 1];    /* nonzero if the entry is a switch */
byte entry_count;
byte last_effective;
bit rolled_back;
hidden byte cursor;

#define VOLUME(p, v) volumes[2 * (p) + (v)]
#define NEXT_FRAME(v) VOLUME(state.pair, v).frames[depth_of[state.entry] + 1]
#define HAS_NEXT_FRAME(v) (NEXT_FRAME(v) != NO_ENTRY && parent[NEXT_FRAME(v)] == state.entry)

inline copy_snapshot(source, target) {
  target.generation = source.generation; target.entry = source.entry; target.pair = source.pair
}

inline assert_ancestor(earlier, later) {
  cursor = later;
  do :: depth_of[cursor] > depth_of[earlier] -> cursor = parent[cursor] :: else -> break od;
  assert(cursor == earlier)
}

inline advance_state(e) {
  state.entry = e;
  state.pair = (next_pair[state.entry] != 0 -> next_pair[state.entry] : state.pair)
}

inline commit_entry(switch_target) {
  entry_count++;
  pending = entry_count;
  parent[pending] = state.entry; depth_of[pending] = depth_of[state.entry] + 1;
  next_pair[pending] = switch_target
}

inline apply_pending_entry() {
  assert(parent[pending] == last_effective);
  last_effective = pending;
  advance_state(pending);
  pending = NO_ENTRY; written[0] = 0; written[1] = 0
}

#ifdef WITHOUT_FENCE_READ
#define CONFIRMS(v) (written[v])
#else
#define CONFIRMS(v) (written[v] && !deleted[state.pair] && !VOLUME(state.pair, v).fenced)
#endif

/* The read blocks if the pair is deleted, and the leader then never serves. */
#define PASSES_END_CHECK(v) (!deleted[state.pair] && !VOLUME(state.pair, v).fenced && !HAS_NEXT_FRAME(v))

#ifdef WITHOUT_FAILURE_ON_MISSING_VOLUME
#define RESTARTS_RESTORE false
#else
#define RESTARTS_RESTORE deleted[state.pair]
#endif

inline read_frame(v) {
  if
  :: RESTARTS_RESTORE -> assert(!deleted[newest.pair]); pending = NO_ENTRY; goto restore
  :: else -> pending = (!deleted[state.pair] && HAS_NEXT_FRAME(v) -> NEXT_FRAME(v) : pending)
  fi
}

proctype run_quorum(byte id) {
  Snapshot state, disk_copy;
  byte pending, required;
  bit written[2];

  if
  :: atomic { /* Empty controllers. */
#ifndef WITHOUT_FIRST_START_CONDITION
       generation_count == 0 ->
#endif
       state.pair = 2 * id; generation_count = 1; copy_snapshot(state, newest); goto started }
  :: generation_count > 0
  fi;

restore:
  atomic { copy_snapshot(newest, state) }
fence_pair:
#ifndef WITHOUT_FENCE_BEFORE_READ
  VOLUME(state.pair, 0).fenced = 1;
#ifndef WITHOUT_BOTH_FENCES
  VOLUME(state.pair, 1).fenced = 1;
#endif
#endif
  skip;
  do
  :: atomic { read_frame(0) }
#ifndef WITHOUT_BOTH_READS
     atomic { read_frame(1) }
#endif
     atomic {
       if
       :: pending == NO_ENTRY -> break
       :: else ->
          advance_state(pending); pending = NO_ENTRY;
#ifndef WITHOUT_FENCE_AFTER_SWITCH
          if :: next_pair[state.entry] != 0 -> goto fence_pair :: else fi
#endif
       fi }
  od;
#ifdef WITHOUT_FENCE_BEFORE_READ
  VOLUME(state.pair, 0).fenced = 1; VOLUME(state.pair, 1).fenced = 1;
#endif
  atomic {
#ifndef WITHOUT_CONDITIONAL_PUT
    if :: generation_count > state.generation + 1 -> goto restore :: else fi;
#endif
    state.generation++; state.pair = 2 * id;
    generation_count = state.generation + 1; copy_snapshot(state, newest) }

started:
  atomic { copy_snapshot(state, disk_copy) }
check_mirror:
  required = last_effective;
#ifndef WITHOUT_END_CHECK
  PASSES_END_CHECK(0);
#ifndef WITHOUT_BOTH_END_CHECKS
  PASSES_END_CHECK(1);
#endif
#endif
  d_step { /* Entries that a restore found, but that no leader had confirmed, take effect now. */
    assert_ancestor(required, state.entry); required = NO_ENTRY;
    if
    :: depth_of[state.entry] >= depth_of[last_effective] ->
       assert_ancestor(last_effective, state.entry); last_effective = state.entry
    :: else -> assert_ancestor(state.entry, last_effective)
    fi }

  do
  :: d_step { pending == NO_ENTRY && entry_count < MAX_ENTRIES -> commit_entry(0) }
  :: d_step { pending == NO_ENTRY && entry_count < MAX_ENTRIES && state.pair == 2 * id ->
       commit_entry(2 * id + 1) }
  :: d_step { pending != NO_ENTRY && !written[0] && !deleted[state.pair] ->
       NEXT_FRAME(0) = pending; written[0] = 1 }
  :: d_step { pending != NO_ENTRY && !written[1] && !deleted[state.pair] ->
       NEXT_FRAME(1) = pending; written[1] = 1 }
#if defined(WITHOUT_MIRROR_WAIT)
  :: d_step { pending != NO_ENTRY -> apply_pending_entry() }
#elif defined(WITHOUT_SWITCH_IN_OLD_PAIR)
  :: d_step { next_pair[pending] != 0 -> apply_pending_entry() }
#endif
  :: d_step { CONFIRMS(0) || CONFIRMS(1) -> apply_pending_entry() }
  :: d_step { /* A backup. Those of an earlier generation have lower indexes than the newest. */
       state.generation == newest.generation && depth_of[state.entry] > depth_of[newest.entry] ->
       copy_snapshot(state, newest) }
  :: d_step { /* The deletion of the retired pair. */
       state.pair != 2 * id && !deleted[2 * id]
#ifndef WITHOUT_BACKUP_BEFORE_DELETION
       && newest.pair != 2 * id
#endif
       -> deleted[2 * id] = 1 }
  :: d_step { !rolled_back && disk_copy.entry != state.entry -> copy_snapshot(state, disk_copy) }
  :: atomic { !rolled_back ->
       rolled_back = 1; copy_snapshot(disk_copy, state);
       pending = NO_ENTRY; written[0] = 0; written[1] = 0;
       goto check_mirror }
  od
}

init {
  byte id;
  atomic { for (id : 0 .. QUORUM_COUNT - 1) { run run_quorum(id) } }
}
