/* One partition on WAL_COUNT WALs: confirmation, checkpoints, trim, upload, handoff, retirement,
   fencing, recovery and the deletion of volumes. Each frame holds one record.

   The controller's decisions are facts that never change, and a broker acts on each after any
   delay. A killed or paused broker is one that takes no more steps. A write that was submitted before
   a fence lands at any later time. fence.pml covers a writer that keeps writing after the fence.

   Each WITHOUT_* macro removes one guard. */

#define RING_SIZE 2
#define MAX_RECORDS 3
#define EPOCH_COUNT (MAX_ATTEMPTS + 1)
#define MAX_HOLDER_CHANGES 2
#define NONE 15

mtype = { OPEN, RETIRED, REVOKED, REMOVED, UNUSED, PENDING, COMMITTED, ABORTED };

/* The controller's state of a WAL, its volume, and its writer's memory. */
typedef Wal {
  mtype phase = OPEN;
  byte holder;                    /* 0 is the writer; each recoverer has a higher number */
  byte end_position = NONE;
  byte scanned_end = NONE;        /* found by the current recoverer, and not yet committed */

  bit fenced;
  byte slot[RING_SIZE] = NONE;    /* the record in each slot of the ring */
  byte checkpoint_position;       /* the state ring describes the frames below it */
  byte pending_checkpoint = NONE;

  bit stopped;
  byte leader_epoch = NONE;       /* of its open tail */
  byte frozen_for = NONE;
  byte end_offset;
  byte next_position;
  byte confirmed_position;
  byte trim_position
};

/* Leader epoch e: the attempt that creates it, and then its tail. */
typedef Epoch {
  mtype status = UNUSED;
  byte source_epoch;
  byte source_holder;
  byte wal;
  byte sent_offset = NONE;        /* the end offset in the transferred state */
  bit state_durable;
  bit submitted;
  bit activated;
  byte start_offset;
  byte end_offset = NONE
};

typedef Record { byte epoch = NONE; byte offset; byte position; bit landed; bit acknowledged };

Wal wals[WAL_COUNT];
Epoch epochs[EPOCH_COUNT];
Record records[MAX_RECORDS];
byte owner_epoch, last_epoch, record_count, holder_change_count;
hidden byte cursor, result, found;

#define WAL_OF(r) epochs[records[r].epoch].wal
#define IS_IN_WAL(r, w) (records[r].epoch != NONE && WAL_OF(r) == w)
#define IS_UPLOADED(r) (records[r].offset < epochs[records[r].epoch].start_offset)
#define IS_IN_LOG(r) (records[r].offset < epochs[records[r].epoch].end_offset)
#define FOR_ALL_RECORDS(P) (P(0) && P(1) && P(2))

#ifdef WITHOUT_FRESH_VOLUMES
#define VOLUME(w) wals[(w == 2 -> 0 : w)]
#define HAS_VOLUME(w) (w != 2 || wals[0].phase == REMOVED)
#else
#define VOLUME(w) wals[w]
#define HAS_VOLUME(w) true
#endif

#define IS_ON_VOLUME(r) \
  (wals[WAL_OF(r)].phase != REMOVED && VOLUME(WAL_OF(r)).slot[records[r].position % RING_SIZE] == r)

/* An acknowledged record keeps its offset, and is in an object or recoverable from a volume. */
#define IS_SAFE(r) (!records[r].acknowledged || (IS_IN_LOG(r) && \
  (IS_UPLOADED(r) || (IS_ON_VOLUME(r) && records[r].position < wals[WAL_OF(r)].end_position))))

/* Sets result to the end offset of epoch e in the frames of its WAL below limit. */
inline find_end_offset(e, limit) {
  result = epochs[e].sent_offset;
  for (cursor : 0 .. MAX_RECORDS - 1) {
    if
    :: records[cursor].epoch == e && records[cursor].position < limit -> result++
    :: else
    fi
  }
}

/* Sets result to the first position from the checkpoint whose frame is not on the volume. */
inline find_first_hole(w) {
  result = wals[w].checkpoint_position;
  do
  :: found = VOLUME(w).slot[result % RING_SIZE];
     if
     :: found != NONE && WAL_OF(found) == w && records[found].position == result -> result++
     :: else -> break
     fi
  od;
  skip
}

inline abort_attempt_of(w) {
  if
  :: epochs[last_epoch].status == PENDING
       && (epochs[last_epoch].wal == w || epochs[owner_epoch].wal == w) ->
     epochs[last_epoch].status = ABORTED
  :: else
  fi
}

#define W wals[w]
#define HAS_LANDED(r) (!IS_IN_WAL(r, w) || records[r].landed)
#define HAS_NEXT_LANDED(r) (HAS_LANDED(r) || records[r].position > W.confirmed_position)
#define IS_NOT_NEEDED(r) (!IS_IN_WAL(r, w) || records[r].position != W.trim_position \
  || IS_UPLOADED(r) || !IS_IN_LOG(r))
#define IS_KNOWN(r) (!records[r].acknowledged || records[r].offset < W.end_offset)
#define IS_SERVING (W.leader_epoch != NONE && W.frozen_for == NONE && !W.stopped)

proctype run_writer(byte w) {
end:
  do
  :: d_step { /* Append. */
       IS_SERVING && !W.fenced && record_count < MAX_APPENDS
         && W.next_position - W.trim_position < RING_SIZE ->
       records[record_count].epoch = W.leader_epoch;
       records[record_count].offset = W.end_offset;
       records[record_count].position = W.next_position;
       record_count++; W.end_offset++; W.next_position++ }
  :: d_step { /* Confirm a durable frame with a later read that finds no fence, and acknowledge. */
       !W.stopped && W.confirmed_position < W.next_position && FOR_ALL_RECORDS(HAS_NEXT_LANDED)
#ifndef WITHOUT_FENCE_READ
         && !W.fenced
#endif
       ->
       for (cursor : 0 .. MAX_RECORDS - 1) {
         if
         :: IS_IN_WAL(cursor, w) && records[cursor].position == W.confirmed_position ->
            records[cursor].acknowledged = 1
         :: else
         fi
       }
       W.confirmed_position++ }
  :: d_step { /* Submit a checkpoint, after the frames that it describes are durable. */
       !W.stopped && !W.fenced && W.pending_checkpoint == NONE
         && W.checkpoint_position < W.next_position
#ifndef WITHOUT_CHECKPOINT_ORDER
         && FOR_ALL_RECORDS(HAS_LANDED)
#endif
       -> W.pending_checkpoint = W.next_position }
  :: d_step { W.pending_checkpoint != NONE ->
       W.checkpoint_position = W.pending_checkpoint; W.pending_checkpoint = NONE }
  :: d_step { /* Trim. It matters only to a writer that can still wrap around. */
       !W.stopped && !W.fenced && W.trim_position < W.confirmed_position
         && W.trim_position + RING_SIZE < MAX_APPENDS
#ifndef WITHOUT_CHECKPOINT_TRIM_BOUND
         && W.trim_position < W.checkpoint_position
#endif
#ifndef WITHOUT_UPLOAD_TRIM_BOUND
         && FOR_ALL_RECORDS(IS_NOT_NEEDED)
#endif
       -> W.trim_position++ }
  :: d_step { /* Report the end offset to a client, after a fence read. */
#if defined(WITHOUT_READ_CHECK)
       IS_SERVING
#elif defined(WITHOUT_FREEZE_ON_READS)
       W.leader_epoch != NONE && !W.stopped && !W.fenced
#else
       IS_SERVING && !W.fenced
#endif
       -> assert(FOR_ALL_RECORDS(IS_KNOWN)) }
  :: d_step { !W.stopped && W.phase == RETIRED -> W.stopped = 1 }
  od
}

#define IS_NOT_A_TAIL(e) (epochs[e].status != COMMITTED || epochs[e].wal != w \
  || epochs[e].start_offset >= epochs[e].end_offset)

/* The controller's decisions about one WAL, and its recoverers. */
proctype run_supervisor(byte w) {
end:
  do
  :: d_step { /* Begin an attempt with this WAL as its target. WALs are first used in order. */
       last_epoch < MAX_ATTEMPTS && epochs[last_epoch].status != PENDING && W.phase == OPEN
         && epochs[owner_epoch].wal != w && w <= last_epoch + 1 && HAS_VOLUME(w) ->
       last_epoch++;
       epochs[last_epoch].status = PENDING;
       epochs[last_epoch].wal = w;
       epochs[last_epoch].source_epoch = owner_epoch;
       epochs[last_epoch].source_holder = wals[epochs[owner_epoch].wal].holder }
  :: d_step { /* Retire a WAL whose volume has stalled. */
       W.phase == OPEN && epochs[owner_epoch].wal == w && holder_change_count == 0 ->
       W.phase = RETIRED }
  :: d_step { /* Revoke the WAL, or replace its recoverer. */
       W.phase != REMOVED && holder_change_count < MAX_HOLDER_CHANGES
         && (W.leader_epoch != NONE || epochs[last_epoch].wal == w) ->
       holder_change_count++; W.phase = REVOKED; W.holder++; W.scanned_end = NONE;
#ifndef WITHOUT_EPOCH_CHECK
       abort_attempt_of(w)
#endif
     }
#ifndef WITHOUT_FENCE
  :: d_step { W.phase == REVOKED && !W.fenced -> W.fenced = 1 }
#endif
  :: d_step { /* Scan the ring. */
       W.phase == REVOKED && W.scanned_end == NONE && W.end_position == NONE
#ifndef WITHOUT_FENCE
         && W.fenced
#endif
       ->
       find_first_hole(w);
       W.scanned_end = result;
       for (cursor : 0 .. MAX_RECORDS - 1) {
         assert(HAS_LANDED(cursor) || records[cursor].position >= result)
       }
       skip }
  :: d_step { W.scanned_end != NONE -> W.end_position = W.scanned_end; W.scanned_end = NONE }
  :: d_step { /* Remove the WAL and delete its volume. */
       (W.phase == RETIRED || W.phase == REVOKED) && epochs[owner_epoch].wal != w
#ifndef WITHOUT_TAIL_CHECK_ON_REMOVAL
         && IS_NOT_A_TAIL(0) && IS_NOT_A_TAIL(1) && IS_NOT_A_TAIL(MAX_ATTEMPTS - 1)
         && IS_NOT_A_TAIL(MAX_ATTEMPTS)
#endif
       -> W.phase = REMOVED }
  od
}

#define E epochs[e]
#define SOURCE wals[epochs[E.source_epoch].wal]
#define TARGET wals[E.wal]

/* The handoff that creates leader epoch e. */
proctype run_handoff(byte e) {
end:
  do
  :: d_step { /* The writer freezes the partition, once for each attempt. */
       E.status != UNUSED && E.source_holder == 0 && E.sent_offset == NONE
         && SOURCE.leader_epoch == E.source_epoch && SOURCE.frozen_for == NONE ->
       SOURCE.frozen_for = e }
  :: d_step { /* It sends the state once every append is confirmed or undone. */
       E.status != UNUSED && E.sent_offset == NONE && SOURCE.frozen_for == e
#ifndef WITHOUT_WAIT_FOR_APPENDS
         && (SOURCE.stopped || SOURCE.confirmed_position == SOURCE.next_position)
#endif
       -> find_end_offset(E.source_epoch, SOURCE.confirmed_position); E.sent_offset = result }
  :: d_step { /* A recoverer sends the state at the end that it has found, or at the committed one. */
       E.status != UNUSED && E.source_holder > 0 && E.sent_offset == NONE
         && (SOURCE.end_position != NONE || SOURCE.scanned_end != NONE) ->
       assert(epochs[E.source_epoch].state_durable);
       found = (SOURCE.end_position != NONE -> SOURCE.end_position : SOURCE.scanned_end);
       find_end_offset(E.source_epoch, found); E.sent_offset = result }
  :: d_step { E.sent_offset != NONE && !E.state_durable && !TARGET.stopped && !TARGET.fenced ->
       E.state_durable = 1 }
  :: d_step { /* The source submits the commit, and a recoverer only after that of the end. */
       E.sent_offset != NONE && !E.submitted
         && (E.source_holder > 0 -> SOURCE.end_position != NONE : SOURCE.frozen_for == e)
#ifndef WITHOUT_DURABLE_STATE
         && E.state_durable
#endif
       -> E.submitted = 1 }
  :: d_step { /* The writer resumes: by itself before it submits, and otherwise after an abort. */
       E.status != UNUSED && SOURCE.frozen_for == e
#ifndef WITHOUT_WAIT_FOR_OUTCOME
         && (!E.submitted || E.status == ABORTED)
#endif
       -> SOURCE.frozen_for = NONE; E.sent_offset = (E.sent_offset == NONE -> 0 : E.sent_offset) }
  :: d_step { E.status == PENDING -> E.status = ABORTED }
  :: d_step { /* The commit seals the source's tail. */
       E.status == PENDING && E.submitted ->
       assert(E.sent_offset >= epochs[owner_epoch].start_offset);
       E.status = COMMITTED; E.start_offset = E.sent_offset;
       epochs[owner_epoch].end_offset = E.sent_offset; owner_epoch = e }
  :: d_step { /* The target sees the commit, and with it every earlier one. */
       E.status == COMMITTED && !E.activated
         && (TARGET.leader_epoch == NONE || TARGET.leader_epoch < e) ->
       E.activated = 1; TARGET.leader_epoch = e; TARGET.frozen_for = NONE;
       TARGET.end_offset = E.sent_offset }
  od
}

#define R records[r]
#define HOME wals[WAL_OF(r)]

proctype run_record(byte r) {
end:
  do
  :: d_step { R.epoch != NONE && !R.landed ->
       R.landed = 1; VOLUME(WAL_OF(r)).slot[R.position % RING_SIZE] = r }
  :: d_step { /* The WAL's holder uploads the record, and the controller commits it. */
       R.epoch != NONE && R.offset == epochs[R.epoch].start_offset && IS_IN_LOG(r)
         && HOME.phase != REMOVED
         && (HOME.phase == REVOKED -> HOME.end_position != NONE && R.position < HOME.end_position :
#ifdef WITHOUT_CONFIRMED_UPLOADS
             R.landed)
#else
             R.position < HOME.confirmed_position)
#endif
       -> assert(IS_ON_VOLUME(r)); epochs[R.epoch].start_offset++ }
  od
}

init {
  atomic {
    epochs[0].status = COMMITTED; epochs[0].sent_offset = 0; epochs[0].state_durable = 1;
    wals[0].leader_epoch = 0;
    byte id;
    for (id : 0 .. WAL_COUNT - 1) { run run_writer(id); run run_supervisor(id) }
    for (id : 1 .. MAX_ATTEMPTS) { run run_handoff(id) }
    for (id : 0 .. MAX_RECORDS - 1) { run run_record(id) }
  }
end:
  d_step { !FOR_ALL_RECORDS(IS_SAFE) -> assert(false) }
}
