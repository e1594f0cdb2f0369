/* The rule for answering that a batch is a duplicate: ProducerTable.checkSequence and
   SequencePolicy, with sequences that wrap or restart. sequences.pml has the rule for gaps,
   which are simply retriable here.

   One epoch of a producer has `first_index` batches stored and acknowledged, and sends BATCH_COUNT
   more to a partition that moves from broker 0 to broker 1. An entry holds WINDOW_COUNT batches,
   and the client has at most that many in flight on a connection. A broker may refuse any request
   or lose its outcome, and a connection may close.

     JAVA      Sends new batches while others are in flight to a former leader, and retries a batch
               only when it is the oldest. The broker may not know its name.
     FRANZ_GO  Drains after an error, and stays within WINDOW_COUNT of its oldest batch.
               May restart at sequence 0 when nothing is pending.

   A wrap discards the checksum of sequence 0, so the model has neither a restart nor an unnamed
   Java client within a few batches of one.

   Each WITHOUT_* macro removes one guard. */

#define SEQUENCE_COUNT 16
#define WINDOW_COUNT 2
#define NONE 63

mtype = { JAVA, FRANZ_GO };
mtype = { UNSENT, IN_FLIGHT, QUEUED, FINISHED };
mtype = { SUCCESS, RETRIABLE, OUT_OF_ORDER };
mtype = { NO_EVIDENCE, SAME_CHECKSUM, RECENT_SEQUENCE, DIFFERENT_CHECKSUM, OLD_SEQUENCE };

/* A request is a batch, and a response adds the outcome. The index is the broker. */
chan requests[2] = [WINDOW_COUNT] of { byte };
chan responses[2] = [WINDOW_COUNT] of { byte, mtype };

/* The client. */
mtype client;
bit is_named;
byte first_index;
byte restart_batch = NONE;
mtype phase[BATCH_COUNT] = UNSENT;
bit target;
bit draining;

#define SEQUENCE(b) ((b >= restart_batch -> b - restart_batch : first_index + b) % SEQUENCE_COUNT)
#define IN_FLIGHT_COUNT(c) (len(requests[c]) + len(responses[c]))
#define DISTANCE(from, to) ((to + SEQUENCE_COUNT - from) % SEQUENCE_COUNT)

/* The partition. A batch is its own checksum. */
bit owner;
byte stored_count;
byte first_checksum = NONE;
bit stored[BATCH_COUNT];

/* The detector of each connection. */
byte last_sequence[2] = NONE;

hidden byte cursor, batch, sequence, next_sequence, oldest_batch, sendable_batch;
hidden mtype outcome, evidence;

inline send_batch() {
  oldest_batch = NONE; sendable_batch = NONE;
  for (cursor : 0 .. BATCH_COUNT - 1) {
    if :: oldest_batch == NONE && phase[cursor] != FINISHED -> oldest_batch = cursor :: else fi;
    if
    :: sendable_batch == NONE && (phase[cursor] == UNSENT || phase[cursor] == QUEUED) ->
       sendable_batch = cursor
    :: else
    fi
  };
  if
  :: sendable_batch != NONE && IN_FLIGHT_COUNT(target) < WINDOW_COUNT
     && (sendable_batch < restart_batch || oldest_batch >= restart_batch)
     && (client == JAVA -> phase[sendable_batch] == UNSENT || sendable_batch == oldest_batch
         : sendable_batch - oldest_batch < WINDOW_COUNT
           && (!draining || IN_FLIGHT_COUNT(0) + IN_FLIGHT_COUNT(1) == 0)) ->
     draining = false;
     phase[sendable_batch] = IN_FLIGHT;
     requests[target]!sendable_batch
  :: else
  fi
}

/* Whether the last WINDOW_COUNT of `count` batches have the sequence. */
#define IS_IN_WINDOW(count) \
  (DISTANCE(sequence, count) > 0 && DISTANCE(sequence, count) <= WINDOW_COUNT \
   && DISTANCE(sequence, count) <= count)

#ifdef WITHOUT_DISTANCE_LIMIT
#define MAX_DISTANCE SEQUENCE_COUNT
#else
#define MAX_DISTANCE (SEQUENCE_COUNT / 2)
#endif

#ifdef WITHOUT_WRAPPED_FLAG
#define HAS_WRAPPED false
#else
#define HAS_WRAPPED (stored_count >= SEQUENCE_COUNT)
#endif

inline check_sequence() {
  next_sequence = stored_count % SEQUENCE_COUNT;
  evidence = NO_EVIDENCE; outcome = SUCCESS;
  if
  :: sequence == next_sequence ->
     /* Only a batch behind a refused restart can have the next sequence too early, as on Kafka. */
     assert(!stored[batch] && (batch == 0 || stored[batch - 1] || batch > restart_batch));
     stored[batch] = true;
     stored_count++;
     first_checksum = (HAS_WRAPPED -> NONE : (sequence == 0 -> batch : first_checksum))
  :: IS_IN_WINDOW(stored_count) ->
     evidence = (sequence == 0 && !HAS_WRAPPED -> DIFFERENT_CHECKSUM : RECENT_SEQUENCE)
  :: else ->
     if
     :: DISTANCE(sequence, next_sequence) < MAX_DISTANCE && (sequence < next_sequence || HAS_WRAPPED) ->
        evidence = OLD_SEQUENCE
     :: else ->
        /* A stored batch would end with a sequence error, and be stored again in a new epoch. */
        assert(!stored[batch]);
        outcome = (batch == restart_batch -> OUT_OF_ORDER : RETRIABLE)
     fi
  fi;
#ifndef WITHOUT_CHECKSUM
  evidence = (evidence != NO_EVIDENCE && sequence == 0 && first_checksum == batch -> SAME_CHECKSUM : evidence)
#endif
}

#if defined(WITHOUT_OLD_SEQUENCE_CHECK)
#define IS_RESTART (evidence == DIFFERENT_CHECKSUM && client == FRANZ_GO)
#elif defined(WITHOUT_DIFFERENT_CHECKSUM_CHECK)
#define IS_RESTART (evidence == OLD_SEQUENCE)
#else
#define IS_RESTART (evidence == OLD_SEQUENCE || (evidence == DIFFERENT_CHECKSUM && client == FRANZ_GO))
#endif

inline send_response(c) {
  if
  :: client == JAVA && is_named
  :: !(client == JAVA && is_named) && sequence == 0 ->
     outcome = (IS_RESTART -> OUT_OF_ORDER : outcome);
     last_sequence[c] = (outcome == SUCCESS -> NONE : 0)
#ifndef WITHOUT_PIPELINE_CHECK
  :: last_sequence[c] != NONE && sequence > last_sequence[c]
     && (evidence != NO_EVIDENCE || outcome != SUCCESS) ->
     last_sequence[c] = sequence;
     outcome = RETRIABLE
#endif
  :: else -> last_sequence[c] = NONE
  fi;
  assert(outcome != SUCCESS || stored[batch]);
  assert(outcome != OUT_OF_ORDER || !stored[batch]);
  responses[c]!batch, outcome
}

proctype run_connection(bit c) {
  do
  :: d_step {
       owner == c && nempty(requests[c]) ->
       requests[c]?batch; sequence = SEQUENCE(batch);
       check_sequence(); send_response(c)
     }
  /* The request is refused before the sequence check. */
  :: d_step {
       nempty(requests[c]) ->
       requests[c]?batch; sequence = SEQUENCE(batch);
       evidence = NO_EVIDENCE; outcome = RETRIABLE; send_response(c)
     }
  /* The request times out after it. */
  :: d_step {
       owner == c && nempty(requests[c]) ->
       requests[c]?batch; sequence = SEQUENCE(batch);
       check_sequence();
       evidence = NO_EVIDENCE; outcome = RETRIABLE; send_response(c)
     }
  /* After a sequence error the client starts a new epoch, which is another run of this model. */
  :: d_step {
       nempty(responses[c]) ->
       responses[c]?batch, outcome;
       phase[batch] = (outcome == SUCCESS -> FINISHED : QUEUED);
       draining = draining || outcome != SUCCESS
     }
  /* The connection closes. */
  :: d_step {
       do
       :: nempty(responses[c]) -> responses[c]?batch, outcome; phase[batch] = QUEUED; draining = true
       :: nempty(requests[c]) -> requests[c]?batch; phase[batch] = QUEUED; draining = true
       :: empty(responses[c]) && empty(requests[c]) -> break
       od;
       last_sequence[c] = NONE
     }
  od
}

init {
  atomic {
    select (first_index : 0 .. 15);
    stored_count = first_index;
    if
    :: first_index + BATCH_COUNT < SEQUENCE_COUNT -> client = JAVA
    :: client = JAVA; is_named = true
    :: client = FRANZ_GO
    :: first_index + BATCH_COUNT < SEQUENCE_COUNT -> client = FRANZ_GO; select (restart_batch : 0 .. 3)
    fi;
    run run_connection(0);
    run run_connection(1)
  };
  do
  :: d_step { send_batch() }
  :: d_step { owner == 0 -> owner = 1 }
  :: d_step { target != owner -> target = owner; draining = true }
  od
}
