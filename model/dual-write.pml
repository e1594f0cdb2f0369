/* The handoff of one partition from a WAL to its successor on the same broker. Until the broker
   learns the outcome, it appends each batch to both. ownership.pml has every other handoff.

   The controller decides at any time, and the broker learns that after any delay. Either WAL may
   stop or be fenced at any step, and its recoverer may find unconfirmed batches. A batch's offset
   identifies it.

   Properties
     1. An acknowledged batch is in the WAL that the outcome selects.
     2. The source's epoch shows clients, and uploads, no offset that belongs to the target's epoch.
     3. The target uploads nothing unless the handoff is committed.

   Each WITHOUT_* macro removes one guard. */

#define NONE 15
#define SOURCE 0
#define TARGET 1

mtype = { PENDING, COMMITTED, ABORTED, OPEN, FROZEN, SENT, RESUMED, MOVED };

typedef Wal {
  byte end_offset, confirmed_offset;
  byte exposed_offset;            /* read by a client, or uploaded */
  byte recovered_offset = NONE;
  bit stopped, fenced
};

Wal wals[2];
mtype outcome = PENDING;
mtype phase = OPEN;               /* the broker's knowledge */
byte handoff_offset = NONE;
bit state_durable, submitted;

/* The WALs whose confirmation the acknowledgement of each offset awaits. */
bit needs_source[MAX_APPENDS], needs_target[MAX_APPENDS];
byte acknowledged_offset;

#define S wals[SOURCE]
#define T wals[TARGET]
#define W wals[w]

#ifdef WITHOUT_WRITABLE_TARGET
#define MAY_WRITE_BOTH (!S.stopped)
#else
#define MAY_WRITE_BOTH (!S.stopped && !T.stopped)
#endif
#ifdef WITHOUT_SOURCE_CONFIRMATION
#define SOURCE_CONFIRMS (phase == SENT || S.confirmed_offset > acknowledged_offset)
#else
#define SOURCE_CONFIRMS (S.confirmed_offset > acknowledged_offset)
#endif
#ifdef WITHOUT_TARGET_CONFIRMATION
#define TARGET_CONFIRMS (phase == SENT || T.confirmed_offset > acknowledged_offset)
#else
#define TARGET_CONFIRMS (T.confirmed_offset > acknowledged_offset)
#endif

inline record_append(offset, in_source, in_target) {
  needs_source[offset] = in_source; needs_target[offset] = in_target
}

proctype run_broker() {
end:
  do
  :: d_step { (phase == OPEN || phase == RESUMED) && !S.stopped && S.end_offset < MAX_APPENDS ->
       record_append(S.end_offset, 1, 0); S.end_offset++ }
  :: d_step { phase == SENT && MAY_WRITE_BOTH && S.end_offset < MAX_APPENDS ->
       record_append(S.end_offset, 1, !T.stopped); S.end_offset++; T.end_offset = T.end_offset + !T.stopped }
  :: d_step { phase == MOVED && !T.stopped && T.end_offset < MAX_APPENDS ->
       record_append(T.end_offset, 0, 1); T.end_offset++ }
  :: d_step { acknowledged_offset < MAX_APPENDS
         && (needs_source[acknowledged_offset] || needs_target[acknowledged_offset])
         && (!needs_source[acknowledged_offset] || SOURCE_CONFIRMS)
         && (!needs_target[acknowledged_offset] || TARGET_CONFIRMS) ->
       acknowledged_offset++ }
  :: d_step { phase == OPEN -> phase = FROZEN }
  :: d_step { phase == FROZEN && (S.stopped || S.confirmed_offset == S.end_offset) ->
       phase = SENT; handoff_offset = S.confirmed_offset;
       T.end_offset = handoff_offset; T.confirmed_offset = handoff_offset; T.exposed_offset = handoff_offset }
  :: d_step { handoff_offset != NONE && !T.stopped && !T.fenced -> state_durable = 1 }
  :: d_step { phase == SENT && state_durable -> submitted = 1 }
  :: d_step { (phase == FROZEN || phase == SENT) && (!submitted || outcome == ABORTED) -> phase = RESUMED }
  :: d_step { phase == SENT && outcome == COMMITTED -> phase = MOVED }
#ifdef WITHOUT_SOURCE_READ_LIMIT
  :: d_step { phase != MOVED -> S.exposed_offset = S.confirmed_offset }
#else
  :: d_step { phase != MOVED -> S.exposed_offset = (phase == SENT -> handoff_offset : S.confirmed_offset) }
#endif
#ifdef WITHOUT_TARGET_READ_LIMIT
  :: d_step { handoff_offset != NONE -> T.exposed_offset = T.confirmed_offset }
#else
  :: d_step { phase == MOVED -> T.exposed_offset = T.confirmed_offset }
#endif
  od
}

proctype run_wal(byte w) {
end:
  do
  :: d_step { !W.stopped && !W.fenced && W.confirmed_offset < W.end_offset -> W.confirmed_offset++ }
  :: d_step { !W.stopped -> W.stopped = 1; W.end_offset = W.confirmed_offset }
  :: d_step { outcome != PENDING && !W.fenced -> W.fenced = 1 } /* A revocation aborts a pending attempt. */
  :: d_step { W.fenced && W.recovered_offset == NONE -> W.recovered_offset = W.confirmed_offset }
  :: d_step { W.fenced && W.recovered_offset == NONE -> W.recovered_offset = W.end_offset }
  od
}

proctype run_controller() {
  if
  :: d_step { submitted -> outcome = COMMITTED }
  :: outcome = ABORTED
  fi
}

#define LOSES_BATCH(w) (wals[w].confirmed_offset < acknowledged_offset \
  || wals[w].recovered_offset < acknowledged_offset)

init {
  atomic { run run_broker(); run run_wal(SOURCE); run run_wal(TARGET); run run_controller() }
end:
  if
  :: d_step { (outcome == ABORTED && LOSES_BATCH(SOURCE)) || (outcome == COMMITTED && LOSES_BATCH(TARGET)) ->
       assert(false) } /* Property 1 */
  :: d_step { outcome == COMMITTED && S.exposed_offset > handoff_offset -> assert(false) } /* Property 2 */
  :: d_step { outcome != COMMITTED && T.exposed_offset > handoff_offset -> assert(false) } /* Property 3 */
  fi
}
