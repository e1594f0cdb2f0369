/* One WAL on a volume without reservations: the fence block, both rings, the marker and repeated
   recovery. One data frame may be damaged. The writer never stops, and each of its writes lands at any later time. A recoverer
   reads one block per step, and may be replaced at any step.

   Each state record is a complete snapshot, and every confirmed frame counts as uploaded. A fence
   read is the instant at which the volume evaluates it. Each WITHOUT_* macro removes one guard. */

#define DATA_SLOT_COUNT 3
#define STATE_SLOT_COUNT 2
#define NONE 15

mtype = { FENCING, READING_MARKER, READING_STATE, READING_DATA, CHECKING_HOLE, COMMITTING };

typedef Frame { bit landed; byte value };

/* The volume. A slot has the position of the frame in it. */
bit fenced, damaged;
byte marker_data_end;
byte data_slots[DATA_SLOT_COUNT] = NONE, state_slots[STATE_SLOT_COUNT] = NONE, marker;

/* The writer. The value of a data frame is its confirmedPosition, and that of a state frame is the
   data position from which recovery scans. */
Frame data_frames[MAX_DATA_FRAMES], state_frames[MAX_STATE_FRAMES];
byte data_end, data_durable, submitted_data_end, data_confirmed, data_start;
byte state_end, state_durable, state_confirmed, state_start, submitted_marker;

/* The current recoverer, and the end that the controller has committed. */
mtype phase = FENCING;
byte state_position, scan_position, required_end, committed_end = NONE;
bit expects_state_frame;
hidden byte slot_index;

#ifdef WITHOUT_CONFIRMED_POSITION_IN_FRAMES
#define RECORDED_POSITION data_durable
#else
#define RECORDED_POSITION data_confirmed
#endif
#ifdef WITHOUT_CONFIRMED_DATA_IN_STATE
#define DESCRIBED_POSITION data_durable
#else
#define DESCRIBED_POSITION data_confirmed
#endif
#ifdef WITHOUT_CONFIRMED_SCAN_POSITION
#define TRIMMING_STATE_END state_durable
#else
#define TRIMMING_STATE_END state_confirmed
#endif
#ifdef WITHOUT_MARKER_AFTER_WRITE
#define MARKED_POSITION data_end
#else
#define MARKED_POSITION data_durable
#endif

/* These removals must give a violation on an undamaged volume. */
#if defined(WITHOUT_FENCE_READ) || defined(WITHOUT_READ_AFTER_WRITE)
#define MAY_DAMAGE false
#else
#define MAY_DAMAGE !damaged
#endif

active proctype run_writer() {
  byte read_end;
  do
  :: d_step { data_end < MAX_DATA_FRAMES && data_end - data_start < DATA_SLOT_COUNT ->
       data_frames[data_end].value = RECORDED_POSITION; data_end++ }
  :: d_step { data_durable < data_end && data_frames[data_durable].landed -> data_durable++ }
  :: d_step { marker_data_end == submitted_data_end -> submitted_data_end = MARKED_POSITION }
  :: marker_data_end = submitted_data_end
#if defined(WITHOUT_FENCE_READ)
  :: data_confirmed = marker_data_end
#elif defined(WITHOUT_READ_AFTER_WRITE)
  :: d_step { !fenced -> read_end = data_end }
  :: d_step { marker_data_end <= read_end -> data_confirmed = marker_data_end }
#elif defined(WITHOUT_READ_AFTER_MARKER)
  :: d_step { !fenced -> read_end = data_durable }
  :: d_step { marker_data_end <= read_end -> data_confirmed = marker_data_end }
#elif defined(WITHOUT_MARKER_BEFORE_CONFIRMATION)
  :: d_step { !fenced -> data_confirmed = data_durable }
#else
  :: d_step { !fenced -> data_confirmed = marker_data_end }
#endif
  :: d_step { state_end < MAX_STATE_FRAMES && state_end - state_start < STATE_SLOT_COUNT ->
       state_frames[state_end].value = DESCRIBED_POSITION; state_end++ }
  :: d_step { state_durable < state_end && state_frames[state_durable].landed -> state_durable++ }
  :: d_step { !fenced -> state_confirmed = state_durable }
  :: d_step { TRIMMING_STATE_END > 0 -> data_start = state_frames[TRIMMING_STATE_END - 1].value }
  :: d_step { state_confirmed > 0 && marker == submitted_marker ->
       submitted_marker = state_confirmed - 1 }
  :: marker = submitted_marker
#ifdef WITHOUT_CONFIRMED_MARKER
  :: state_start = marker
#else
  :: d_step { !fenced -> state_start = marker }
#endif
#ifdef WITHOUT_UNFORMATTED_FENCE
  :: d_step { data_end == 0 -> fenced = 0 }
#endif
  od
}

proctype land_frames(byte position) {
  do
  :: d_step { position < data_end && !data_frames[position].landed ->
       data_frames[position].landed = 1; data_slots[position % DATA_SLOT_COUNT] = position }
  :: d_step { MAY_DAMAGE && data_slots[position % DATA_SLOT_COUNT] == position ->
       damaged = 1; data_slots[position % DATA_SLOT_COUNT] = NONE }
  :: d_step { position < state_end && !state_frames[position].landed ->
       state_frames[position].landed = 1; state_slots[position % STATE_SLOT_COUNT] = position }
  od
}

inline restart_recovery() {
  phase = FENCING; state_position = 0; scan_position = 0; required_end = 0; expects_state_frame = 0
}

inline report_corruption() { assert(damaged); restart_recovery() }

/* Each assertion is a condition under which a recoverer would report an intact WAL as corrupt. */
active proctype run_recoverer() {
  do
#ifdef WITHOUT_FENCE_BEFORE_READ
  :: d_step { phase == FENCING -> phase = READING_MARKER }
#else
  :: d_step { phase == FENCING -> fenced = 1; phase = READING_MARKER }
#endif
#ifdef WITHOUT_CONSTANT_FENCE
  /* A torn write mixes two different contents. */
  :: d_step { phase == FENCING -> fenced = 0 }
#endif
  :: d_step { phase == READING_MARKER ->
       state_position = marker; expects_state_frame = marker > 0;
       required_end = marker_data_end; phase = READING_STATE }
  :: d_step { phase == READING_STATE ->
       if
       :: state_slots[state_position % STATE_SLOT_COUNT] == state_position ->
          scan_position = state_frames[state_position].value;
          assert(scan_position <= committed_end);
          state_position++; expects_state_frame = 0
       :: else -> assert(!expects_state_frame); state_position = 0; phase = READING_DATA
       fi }
  :: d_step { phase == READING_DATA && scan_position < committed_end ->
       if
       :: data_slots[scan_position % DATA_SLOT_COUNT] == scan_position -> scan_position++
       :: else -> phase = CHECKING_HOLE
       fi }
  :: d_step { phase == CHECKING_HOLE ->
#ifdef WITHOUT_MARKER_BEFORE_SCAN
       required_end = marker_data_end;
#endif
       for (slot_index : 0 .. DATA_SLOT_COUNT - 1) {
         if
         :: data_slots[slot_index] != NONE && data_frames[data_slots[slot_index]].value > required_end ->
            required_end = data_frames[data_slots[slot_index]].value
         :: else
         fi
       }
       if
       :: committed_end != NONE || scan_position < required_end -> report_corruption()
       :: else -> required_end = 0; phase = COMMITTING
       fi }
  :: d_step { phase == COMMITTING -> fenced = 1; committed_end = scan_position }
  :: d_step { restart_recovery() }
  od
}

init {
  atomic {
    byte position;
    for (position : 0 .. MAX_DATA_FRAMES - 1) { run land_frames(position) }
  }
  d_step { data_confirmed > committed_end -> assert(false) }
}
