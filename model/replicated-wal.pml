/* One WAL on REPLICA_COUNT volumes, confirmed by a majority. See docs/internals/formats.md#replicas.

   The writer never stops, and each of its writes lands at any later time or never, which includes
   dropping a replica. A recoverer reads one block per step, ignores any replicas, and may be
   replaced at any step. A frame's content is a function of its position.

   By default, a commit stream stores frame and marker in turn, and neither after the fence. With
   THREE_STEPS, the volumes reject no write, and the writer reads the fence after its marker.

   By default, one ring stands for both, and its marker has a start and an end. With BOTH_RINGS, it
   is the data ring, and a record in the state ring, with its own marker and vote, moves its start.

   Up to MAX_FAULTS replicas are faulty. Each may miss the WAL's creation, lose any frames and its
   newest marker, return empty, or return with an earlier disk. With POWER_LOSS, all replicas may
   also restart, and tear the markers that they have not confirmed.

   Properties
     1. No confirmed frame or record is beyond the end, and no successor WAL starts beyond it, unless
        two replicas have lost both frames and markers, and one of them still looks valid.
     2. The committed end never changes.
     3. Below QUORUM faulty replicas, no recoverer reports corruption, except for damage to the only
        copy of a frame after a power loss.
     4. Below QUORUM faulty replicas, each confirmed or recovered frame has a copy until its upload.

   Each WITHOUT_* macro removes one guard. The limits are REPLICA_COUNT=3, MAX_FRAMES=3 and
   SLOT_COUNT=2. */

#ifndef MAX_FAULTS
#define MAX_FAULTS 1
#endif
#ifndef SLOT_COUNT
#define SLOT_COUNT 1
#endif

#define QUORUM (REPLICA_COUNT / 2 + 1)
#define READ_QUORUM (REPLICA_COUNT - QUORUM + 1)
#define NONE 15
#define BIT(index) (1 << (index))
#define HAS(mask, index) (((mask) >> (index)) & 1)
#define ADD(mask, index) mask = mask | BIT(index)
#define COUNT(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2))
#define ALL_REPLICAS (BIT(REPLICA_COUNT) - 1)
#define SLOT(position) ((position) % SLOT_COUNT)
#define SELF replicas[id]
#define HAS_FRAME(id, position) (replicas[id].slots[SLOT(position)] == position)
#define COUNT_ABOVE(field, value) \
  ((replicas[0].field > value) + (replicas[1].field > value) + (replicas[2].field > value))

/* With BOTH_RINGS, marker_start is the marker's end of the state ring. */
typedef Replica {
  byte slots[SLOT_COUNT] = NONE;
  byte marker_start, marker_end;
  bit fenced, has_record;
  /* The writer's knowledge of this replica. */
  bit record_landed;
  byte landed_mask, confirmed_start, confirmed_end
};

Replica replicas[3];

/* A marked replica has a valid marker. An untrusted one has restarted or has an invalid marker. */
byte marked_mask, untrusted_mask, writable_mask, lost_mask;
byte faulty_mask, reverted_mask;

/* The writer. Frames below uploaded_end are in objects, and those below reusable_end may be overwritten. */
byte confirmed_end, uploaded_end, reusable_end;

/* The current recoverer, a write of a replaced one, and the controller. */
mtype = { FENCING, READING_STATE, SCANNING, COPYING };
mtype phase = FENCING;
byte answered_mask, read_marker_starts[3], read_marker_ends[3];
byte read_mask, trusted_vote_mask, untrusted_vote_mask, copy_mask;
bit damage_seen;
byte start_position, position, end_position;
byte stale_copy_position = NONE, committed_end = NONE;
hidden byte loop_index;

#ifdef WITHOUT_WRITE_QUORUM
#define REQUIRED_CONFIRMATIONS 1
#else
#define REQUIRED_CONFIRMATIONS QUORUM
#endif
#ifdef WITHOUT_QUORUM_BEFORE_REUSE
#define REQUIRED_START_CONFIRMATIONS 1
#else
#define REQUIRED_START_CONFIRMATIONS QUORUM
#endif
#ifdef WITHOUT_LAG_LIMIT
#define MAY_OVERWRITE(frame) true
#else
#define MAY_OVERWRITE(frame) (frame < SELF.confirmed_end)
#endif

#define IS_WRITABLE HAS(writable_mask, id)
#ifdef THREE_STEPS
#define ACCEPTS_WRITE IS_WRITABLE
#else
#define ACCEPTS_WRITE (IS_WRITABLE && !SELF.fenced)
#endif
#define MAY_MOVE_END HAS(SELF.landed_mask, SELF.marker_end)
#ifdef BOTH_RINGS
#define MAY_MOVE_START (SELF.record_landed && SELF.marker_start == 0)
#else
#define MAY_MOVE_START (SELF.marker_start < confirmed_end && SELF.marker_start < SELF.marker_end && \
  SELF.marker_start + SLOT_COUNT < MAX_FRAMES)
#endif
#define MAY_LOSE_SILENTLY (COUNT(reverted_mask | lost_mask) >= QUORUM && reverted_mask)

inline confirm_positions(replica_start, replica_end) {
  SELF.confirmed_start = replica_start; SELF.confirmed_end = replica_end;
  do
  :: COUNT_ABOVE(confirmed_end, confirmed_end) >= REQUIRED_CONFIRMATIONS -> confirmed_end++
  :: COUNT_ABOVE(confirmed_start, reusable_end) >= REQUIRED_START_CONFIRMATIONS -> reusable_end++
  :: else -> break
  od;
  skip
}

inline confirm_marker() { confirm_positions(SELF.marker_start, SELF.marker_end) }

inline complete_marker() {
  ADD(marked_mask, id);
  uploaded_end = (SELF.marker_start > uploaded_end -> SELF.marker_start : uploaded_end);
#ifndef THREE_STEPS
  confirm_marker()
#endif
}

inline land_frame(frame) {
  frame < MAX_FRAMES && frame < reusable_end + SLOT_COUNT && !HAS(SELF.landed_mask, frame) &&
  (frame < SLOT_COUNT || MAY_OVERWRITE(frame - SLOT_COUNT)) && ACCEPTS_WRITE ->
#ifdef THREE_STEPS /* A write that is late by a whole ring is a fault: it can destroy a recoverer's copy. */
  for (loop_index : 0 .. REPLICA_COUNT - 1) {
    if
    :: frame >= SLOT_COUNT && !HAS(replicas[loop_index].landed_mask, frame - SLOT_COUNT) -> ADD(faulty_mask, loop_index)
    :: else
    fi
  }
#endif
  ADD(SELF.landed_mask, frame); SELF.slots[SLOT(frame)] = frame
}

proctype write_replica(byte id) {
  byte admitted_end;
  do
  :: d_step { land_frame(0) }
  :: d_step { land_frame(1) }
  :: d_step { land_frame(2) }
#ifdef BOTH_RINGS
  :: d_step { ACCEPTS_WRITE && confirmed_end > 0 && !SELF.record_landed ->
       SELF.record_landed = 1; SELF.has_record = 1; uploaded_end = 1 }
#endif
  :: d_step { ACCEPTS_WRITE && MAY_MOVE_START -> SELF.marker_start++; complete_marker() }
#if defined(WITHOUT_MARKER)
  :: d_step { HAS(SELF.landed_mask, SELF.confirmed_end) -> confirm_positions(0, SELF.confirmed_end + 1) }
#elif defined(WITHOUT_DRAIN) /* The fence does not wait for an admitted request. */
  :: d_step { ACCEPTS_WRITE && MAY_MOVE_END -> admitted_end = SELF.marker_end + 1 }
  :: d_step { IS_WRITABLE && SELF.marker_end < admitted_end -> SELF.marker_end++; complete_marker() }
#else
  :: d_step { ACCEPTS_WRITE && MAY_MOVE_END -> SELF.marker_end++; complete_marker() }
#endif
#if defined(WITHOUT_READ_AFTER_MARKER)
  :: d_step { IS_WRITABLE && !SELF.fenced && HAS(SELF.landed_mask, admitted_end) -> admitted_end++ }
  :: d_step { IS_WRITABLE && SELF.marker_end <= admitted_end -> confirm_marker() }
#elif defined(THREE_STEPS)
  :: d_step { IS_WRITABLE && !SELF.fenced -> confirm_marker() }
#endif
  od
}

/* The replicas are symmetric, so the faulty ones have the lowest ids. */
#define MAY_FAIL (id < MAX_FAULTS)

inline damage_frame(slot) {
  MAY_FAIL && SELF.slots[slot] != NONE -> ADD(faulty_mask, id); SELF.slots[slot] = NONE
}

/* The disk loses its fence, its start position, and every frame from first_lost_position. */
inline truncate_disk(first_lost_position) {
  for (loop_index : 0 .. SLOT_COUNT - 1) {
    if
    :: SELF.slots[loop_index] >= first_lost_position ->
       SELF.slots[loop_index] = (loop_index < first_lost_position -> loop_index : NONE)
    :: else
    fi
  }
  ADD(faulty_mask, id); ADD(untrusted_mask, id);
#ifndef WITHOUT_DROP_AFTER_RESTART
  writable_mask = writable_mask & ~BIT(id);
#endif
  SELF.fenced = 0; SELF.has_record = 0; SELF.marker_start = 0; SELF.marker_end = first_lost_position
}

inline roll_back_disk(first_position) {
  MAY_FAIL && QUORUM > 1 && first_position <= SELF.marker_end && !HAS(lost_mask, id) ->
  ADD(reverted_mask, id); truncate_disk(first_position)
}

proctype inject_faults(byte id) {
  do
  :: d_step { damage_frame(0) }
  :: d_step { damage_frame(SLOT(1)) }
  :: d_step { MAY_FAIL && SELF.has_record -> ADD(faulty_mask, id); SELF.has_record = 0 }
  :: d_step { roll_back_disk(0) }
  :: d_step { roll_back_disk(1) }
  :: d_step { roll_back_disk(2) }
  :: d_step { MAY_FAIL && !HAS(lost_mask, id) ->
       ADD(lost_mask, id); marked_mask = marked_mask & ~BIT(id); truncate_disk(0) }
  :: d_step { MAY_FAIL && QUORUM > 1 && IS_WRITABLE && SELF.marker_end > 0 -> /* Its last marker is damaged. */
       ADD(faulty_mask, id); ADD(reverted_mask, id); writable_mask = writable_mask & ~BIT(id);
#ifndef WITHOUT_DISTRUST_OF_INVALID_MARKER
       ADD(untrusted_mask, id);
#endif
       SELF.marker_end-- }
#ifdef POWER_LOSS /* A torn marker equals one that has not landed, on an untrusted replica. */
  :: d_step { id == 0 -> untrusted_mask = ALL_REPLICAS; writable_mask = 0 }
#endif
  od
}

/* The recoverer may have fenced a replica before its disk lost the fence. */
#define WAS_FENCED (SELF.fenced || HAS(reverted_mask | lost_mask, id))

#ifdef WITHOUT_FENCE_BEFORE_READ
#define MAY_READ_MARKER true
#else
#define MAY_READ_MARKER WAS_FENCED
#endif
#if defined(BOTH_RINGS)
#define NEXT_START 0
#elif defined(WITHOUT_HIGHEST_START)
#define NEXT_START SELF.marker_start
#else
#define NEXT_START (SELF.marker_start > start_position -> SELF.marker_start : start_position)
#endif
#ifdef WITHOUT_DAMAGE_CHECK
#define IS_FRAME_MARKED false
#else
#define IS_FRAME_MARKED (position < read_marker_ends[id])
#endif
#ifdef WITHOUT_STATE_END_IN_MARKER
#define IS_RECORD_MARKED false
#else
#define IS_RECORD_MARKED (read_marker_starts[id] > 0)
#endif
#ifdef WITHOUT_LOSS_CHECK
#define HAS_MARKER true
#else
#define HAS_MARKER HAS(marked_mask, id)
#endif
#ifdef WITHOUT_DISTRUST
#define IS_TRUSTED true
#else
#define IS_TRUSTED (!HAS(untrusted_mask, id))
#endif
#ifdef WITHOUT_VOTE_QUORUM
#define REQUIRED_VOTES 1
#else
#define REQUIRED_VOTES READ_QUORUM
#endif
#ifdef WITHOUT_DAMAGE_VETO
#define MAY_COUNT_UNTRUSTED (read_mask == ALL_REPLICAS)
#else
#define MAY_COUNT_UNTRUSTED (read_mask == ALL_REPLICAS && !damage_seen)
#endif
#ifdef WITHOUT_COMMITTED_END
#define MAY_DECIDE true
#else
#define MAY_DECIDE (committed_end == NONE || phase == READING_STATE)
#endif
#ifdef WITHOUT_COPY
#define IS_REPLICATED true
#else
#define IS_REPLICATED \
  (position < confirmed_end || COUNT(copy_mask) >= QUORUM || (copy_mask | lost_mask) == ALL_REPLICAS)
#endif
#define IS_END (MAY_DECIDE && (COUNT(trusted_vote_mask) >= REQUIRED_VOTES || \
  (MAY_COUNT_UNTRUSTED && COUNT(trusted_vote_mask | untrusted_vote_mask) >= REQUIRED_VOTES)))
#define MAY_VOTE HAS(answered_mask & ~read_mask, id)

inline move_to_position(next_position) {
  position = next_position;
  read_mask = 0; trusted_vote_mask = 0; untrusted_vote_mask = 0; damage_seen = 0; copy_mask = 0
}

inline start_scan(first_position) {
  read_marker_starts[0] = 0; read_marker_starts[1] = 0; read_marker_starts[2] = 0;
  phase = SCANNING; start_position = first_position; move_to_position(first_position)
}

inline cast_vote(is_marked) {
  ADD(read_mask, id);
  if
  :: is_marked -> damage_seen = 1
  :: !is_marked && HAS_MARKER && IS_TRUSTED -> ADD(trusted_vote_mask, id)
  :: !is_marked && HAS_MARKER && !IS_TRUSTED -> ADD(untrusted_vote_mask, id)
  :: else
  fi
}

/* A replica may be fenced and join the vote after the scan has begun. */
proctype read_replica(byte id) {
  do
  :: d_step { !HAS(reverted_mask | lost_mask, id) -> SELF.fenced = 1 }
  :: d_step { phase != COPYING && !HAS(answered_mask, id) && MAY_READ_MARKER ->
       ADD(answered_mask, id);
#ifdef BOTH_RINGS
       read_marker_starts[id] = (phase == SCANNING -> 0 : SELF.marker_start);
#endif
       read_marker_ends[id] = (committed_end == NONE -> SELF.marker_end : 0);
       start_position = (phase == FENCING -> NEXT_START : start_position) }
  :: d_step { phase == READING_STATE && SELF.has_record -> start_scan(1) }
  :: d_step { phase == READING_STATE && !SELF.has_record && MAY_VOTE -> cast_vote(IS_RECORD_MARKED) }
  :: d_step { phase == SCANNING && position < committed_end && HAS_FRAME(id, position) ->
       move_to_position(position + 1) }
  :: d_step { phase == SCANNING && position < committed_end && !HAS_FRAME(id, position) && MAY_VOTE ->
       cast_vote(IS_FRAME_MARKED) }
  :: d_step { phase == COPYING && position < end_position && WAS_FENCED && !HAS(lost_mask, id) ->
       SELF.slots[SLOT(position)] = position; ADD(copy_mask, id) }
  :: d_step { stale_copy_position != NONE && SELF.fenced ->
       SELF.slots[SLOT(stale_copy_position)] = stale_copy_position; stale_copy_position = NONE }
  od
}

inline clear_read_markers() {
  for (loop_index : 0 .. 2) { read_marker_starts[loop_index] = 0; read_marker_ends[loop_index] = 0 }
  answered_mask = 0
}

inline restart_recovery() {
  clear_read_markers(); move_to_position(0);
  phase = FENCING; start_position = 0; end_position = 0
}

proctype run_recoverer() {
  do
  :: d_step { phase == FENCING &&
       (COUNT(answered_mask & ~untrusted_mask) >= READ_QUORUM || answered_mask == ALL_REPLICAS) ->
#ifdef BOTH_RINGS
       phase = READING_STATE
#else
       start_scan(start_position)
#endif
     }
  :: d_step { phase == READING_STATE && IS_END ->
       assert(reusable_end == 0 || MAY_LOSE_SILENTLY); start_scan(0) } /* Property 1 */
  :: d_step { phase == SCANNING && IS_END ->
       phase = COPYING; end_position = position; clear_read_markers(); move_to_position(start_position) }
  :: d_step { read_mask == ALL_REPLICAS && !IS_END ->
       assert(COUNT(faulty_mask) >= QUORUM || (damage_seen && untrusted_mask == ALL_REPLICAS)); /* Property 3 */
       restart_recovery() }
  :: d_step { phase == COPYING && position < end_position && IS_REPLICATED -> move_to_position(position + 1) }
  :: d_step { phase == COPYING && position == end_position ->
       assert(committed_end == NONE || committed_end == end_position); /* Property 2 */
       committed_end = end_position; restart_recovery() }
  :: d_step { phase == COPYING && position < end_position && position + SLOT_COUNT < MAX_FRAMES ->
       stale_copy_position = position; restart_recovery() } /* A late copy into a reusable slot */
  :: d_step { restart_recovery() }
  od
}

#define IS_MISSING(frame) (frame >= uploaded_end && \
  (frame < confirmed_end || (committed_end != NONE && frame < committed_end)) && \
  !HAS_FRAME(0, frame) && !HAS_FRAME(1, frame) && !HAS_FRAME(2, frame))

/* Where a handoff to a successor WAL would seal the tail now. ownership.pml has the handoff itself. */
#ifdef WITHOUT_CONFIRMED_HANDOFF
#define SUCCESSOR_START replicas[0].confirmed_end
#else
#define SUCCESSOR_START confirmed_end
#endif

init {
  byte id;
  atomic {
    /* A WAL gets partitions only after the initial markers of the replicas that it writes. */
    if
    :: writable_mask = ALL_REPLICAS
    :: REPLICA_COUNT > QUORUM && MAX_FAULTS > 0 -> writable_mask = ALL_REPLICAS - 1; faulty_mask = 1
    fi;
#ifndef WITHOUT_INITIAL_MARKERS
    marked_mask = writable_mask;
#endif
    untrusted_mask = faulty_mask;
    for (id : 0 .. REPLICA_COUNT - 1) { run write_replica(id); run inject_faults(id); run read_replica(id) }
    run run_recoverer()
  }
  if
  :: d_step { SUCCESSOR_START > committed_end && !MAY_LOSE_SILENTLY -> assert(false) } /* Property 1 */
  :: d_step { COUNT(faulty_mask) < QUORUM && (IS_MISSING(0) || IS_MISSING(1) || IS_MISSING(2)) ->
       assert(false) } /* Property 4 */
  fi
}
