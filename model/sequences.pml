/* The rules for a batch that is not known to have its producer's next sequence: SequencePolicy,
   RetryTracker and ProducerTable.checkSequence, against the retry logic of each kind of client.

   One producer sends BATCH_COUNT batches to a partition that moves from broker 0 to broker 1. The
   partition either knows the next sequence (0 for a new producer), or the producer has expired. A
   broker may refuse any request or lose its outcome, a connection may close, and the client may
   drop one batch that it has not sent, as librdkafka's purge() does.

     JAVA        Sends new batches while others are in flight to a former leader. Retries a batch
                 only when it is the oldest.
     DRAINING    franz-go and Sarama. After an error or a change of leader, waits until nothing is in
                 flight, and continues from the oldest batch.
     LIBRDKAFKA  Like DRAINING, but the former leader's thread decrements the in-flight count before
                 it returns a batch to the queue. That lasts at most two rounds of attempts.
     STALLED     Like LIBRDKAFKA without that bound. The overtaken batch may fail, but is never
                 acknowledged without being stored, nor stored out of order.
     REUSING     KafkaJS. Like DRAINING, but may once replace a failed batch with new records that
                 have its sequence.

   Each WITHOUT_* macro removes one guard. */

#ifdef WITHOUT_THIRD_ROUND
#define REQUIRED_ROUND_COUNT 2
#else
#define REQUIRED_ROUND_COUNT 3
#endif
#define NONE 15

mtype = { JAVA, DRAINING, LIBRDKAFKA, STALLED, REUSING };
mtype = { UNSENT, IN_FLIGHT, REQUEUING, QUEUED, FINISHED };
/* RESUMED is DUPLICATE_SEQUENCE_NUMBER with an offset: a success of that batch alone. */
mtype = { SUCCESS, RESUMED, RETRIABLE, OUT_OF_ORDER, UNKNOWN, REUSED };

/* A request is a sequence, and a response adds the outcome. The index is the broker. */
chan requests[2] = [BATCH_COUNT] of { byte };
chan responses[2] = [BATCH_COUNT] of { byte, mtype };

/* The client. */
mtype client;
mtype phase[BATCH_COUNT] = UNSENT;
bit target;
bit draining;
byte in_flight_count;
byte overtaking_round_count;
byte dropped = NONE;
byte replaced = NONE;

#define DIGEST(s) (s == replaced)

/* The partition. Its leader epoch equals its owner. */
bit owner;
byte next_sequence;
bit stored[BATCH_COUNT];
bit stored_digest[BATCH_COUNT];
bit resumed;

/* The tracker of each connection. A round_count of 0 means that it has no entry. */
byte round_count[2];
byte first_sequence[2];
byte last_sequence[2];
bit has_refused[2];

/* How often the rule has refused the oldest batch since the last fault. */
byte refusal_count;

hidden byte cursor, sequence, oldest_sequence, sendable_sequence, is_oldest, is_requeuing;
hidden mtype outcome;

inline scan_batches() {
  oldest_sequence = NONE; sendable_sequence = NONE; is_requeuing = false;
  for (cursor : 0 .. BATCH_COUNT - 1) {
    if :: oldest_sequence == NONE && phase[cursor] != FINISHED -> oldest_sequence = cursor :: else fi;
    if
    :: sendable_sequence == NONE && (phase[cursor] == UNSENT || phase[cursor] == QUEUED) ->
       sendable_sequence = cursor
    :: else
    fi;
    is_requeuing = is_requeuing || phase[cursor] == REQUEUING
  };
  skip
}

inline send_batch() {
  scan_batches();
  if
  :: sendable_sequence != NONE
     && (client == JAVA -> phase[sendable_sequence] == UNSENT || sendable_sequence == oldest_sequence
         : !draining || in_flight_count == 0)
     && !(client == LIBRDKAFKA && draining && is_requeuing && overtaking_round_count == 2) ->
     if :: client == LIBRDKAFKA && draining && is_requeuing -> overtaking_round_count++ :: else fi;
     draining = false;
     phase[sendable_sequence] = IN_FLIGHT;
     in_flight_count++;
     requests[target]!sendable_sequence
  :: else
  fi
}

inline requeue_batch(b) {
  in_flight_count--;
  draining = true;
  phase[sequence] = (b != target && (client == LIBRDKAFKA || client == STALLED) -> REQUEUING : QUEUED)
}

inline restart_count(b) {
  round_count[b] = 1; first_sequence[b] = sequence; last_sequence[b] = sequence
}

inline remove_entry(b) {
  round_count[b] = 0; first_sequence[b] = 0; last_sequence[b] = 0
}

inline record_attempt(b) {
  is_oldest = false;
  if
  :: round_count[b] > 0 && sequence == first_sequence[b] ->
     if :: round_count[b] < REQUIRED_ROUND_COUNT -> round_count[b]++ :: else fi;
     is_oldest = round_count[b] == REQUIRED_ROUND_COUNT
#ifndef WITHOUT_RESTART_IN_NEW_ROUND
  :: round_count[b] > 0 && sequence != first_sequence[b] && sequence <= last_sequence[b] ->
     restart_count(b)
#endif
  :: else
  fi;
  last_sequence[b] = (round_count[b] > 0 -> sequence : 0)
}

#ifdef WITHOUT_KNOWN_SEQUENCE_CHECK
#define MAY_RESUME is_oldest
#else
#define MAY_RESUME (is_oldest && next_sequence == NONE)
#endif

#define IS_KNOWN_DUPLICATE (stored[sequence] && next_sequence != NONE)

inline check_sequence() {
  if
  :: IS_KNOWN_DUPLICATE ->
#ifdef WITHOUT_DIGEST
     outcome = SUCCESS
#else
     outcome = (stored_digest[sequence] == DIGEST(sequence) -> SUCCESS : REUSED)
#endif
  :: !IS_KNOWN_DUPLICATE && (sequence == next_sequence || MAY_RESUME) ->
     assert(!stored[sequence]);
     resumed = resumed || (next_sequence == NONE && sequence > 0);
     /* No record is reordered, and only a stalled client's can be skipped. */
     for (cursor : 0 .. BATCH_COUNT - 1) {
       assert(cursor <= sequence || !stored[cursor]);
       assert(cursor >= sequence || stored[cursor] || cursor == dropped || (client == STALLED && resumed))
     };
     stored[sequence] = true;
     stored_digest[sequence] = DIGEST(sequence);
     next_sequence = sequence + 1;
     outcome = SUCCESS
  :: else -> outcome = (next_sequence == NONE || (next_sequence == 0 && !is_oldest) -> UNKNOWN : OUT_OF_ORDER)
  fi
}

#if defined(WITHOUT_FORMER_LEADER_CHECK)
#define MAY_HAVE_OVERTAKEN(b) (!is_oldest && has_refused[b])
#elif defined(WITHOUT_REFUSAL_CHECK)
#define MAY_HAVE_OVERTAKEN(b) (!is_oldest && owner > 0)
#else
#define MAY_HAVE_OVERTAKEN(b) (!is_oldest && (owner > 0 || has_refused[b]))
#endif

inline record_outcome(b) {
  scan_batches();
  if
  :: outcome == UNKNOWN || (outcome == OUT_OF_ORDER && MAY_HAVE_OVERTAKEN(b)) ->
     if :: round_count[b] == 0 -> restart_count(b) :: else fi;
     has_refused[b] = true;
     outcome = RETRIABLE;
     /* The rule delays a producer only briefly. */
     refusal_count = refusal_count + (sequence == oldest_sequence && !is_requeuing);
     assert(refusal_count <= 3)
  :: outcome == SUCCESS ->
#ifndef WITHOUT_RESUMED_OUTCOME
     outcome = (resumed -> RESUMED : SUCCESS);
#endif
     remove_entry(b); refusal_count = 0
  :: outcome == REUSED -> assert(sequence == replaced)
  :: else ->
     /* A sequence error reports a real gap. */
     assert(dropped < sequence || client == STALLED)
  fi
}

proctype run_connection(bit b) {
  do
  :: d_step {
       owner == b && nempty(requests[b]) ->
       requests[b]?sequence;
       record_attempt(b); check_sequence(); record_outcome(b);
       responses[b]!sequence, outcome
     }
  /* The request is refused before the sequence check. */
  :: d_step {
       nempty(requests[b]) ->
       requests[b]?sequence;
       record_attempt(b);
       has_refused[b] = true; refusal_count = 0;
       responses[b]!sequence, RETRIABLE
     }
  /* The request times out after it. */
  :: d_step {
       owner == b && nempty(requests[b]) ->
       requests[b]?sequence;
       record_attempt(b); check_sequence();
       has_refused[b] = true; refusal_count = 0;
       responses[b]!sequence, RETRIABLE
     }
  /* After a sequence error the client starts a new epoch, which is another run of this model. */
  :: d_step {
       nempty(responses[b]) ->
       responses[b]?sequence, outcome;
       if
       :: outcome == SUCCESS || outcome == RESUMED ->
          assert(stored[sequence] && stored_digest[sequence] == DIGEST(sequence));
          /* With SUCCESS, librdkafka also acknowledges the earlier batches in its queue. */
          for (cursor : 0 .. BATCH_COUNT - 1) {
            assert(outcome == RESUMED || cursor >= sequence || phase[cursor] != QUEUED || stored[cursor])
          };
          phase[sequence] = FINISHED; in_flight_count--
       :: outcome == RETRIABLE -> requeue_batch(b)
       :: else
       fi
     }
  /* The connection closes. */
  :: d_step {
       do
       :: nempty(responses[b]) -> responses[b]?sequence, outcome; requeue_batch(b)
       :: nempty(requests[b]) -> requests[b]?sequence; requeue_batch(b)
       :: empty(responses[b]) && empty(requests[b]) -> break
       od;
       remove_entry(b); has_refused[b] = false; refusal_count = 0
     }
  od
}

proctype run_batch(byte s) {
  do
  :: d_step { phase[s] == REQUEUING -> phase[s] = QUEUED; refusal_count = 0 }
  :: d_step { phase[s] == UNSENT && dropped == NONE -> phase[s] = FINISHED; dropped = s }
  :: d_step { client == REUSING && phase[s] == QUEUED && replaced == NONE -> replaced = s }
  od
}

init {
  byte index;
  atomic {
    if :: client = JAVA :: client = DRAINING :: client = LIBRDKAFKA :: client = STALLED :: client = REUSING fi;
    if :: next_sequence = 0 :: next_sequence = NONE fi;
    run run_connection(0);
    run run_connection(1);
    for (index : 0 .. BATCH_COUNT - 1) { run run_batch(index) }
  };
  do
  :: d_step { send_batch() }
  :: d_step { owner == 0 -> owner = 1; refusal_count = 0 }
#ifdef WITHOUT_EVICTED_SEQUENCE
  /* An eviction. It also drops the digests, but then reports no offset, which this model omits. */
  :: d_step { stored[0] && !stored[1] && client == JAVA -> next_sequence = NONE }
#endif
  :: d_step { target != owner -> target = owner; draining = true }
  od
}
