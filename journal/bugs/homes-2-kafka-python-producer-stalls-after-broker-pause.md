# homes-2: a kafka-python producer stalls after its broker is paused

**State:** client defect.

**Found by** the [independent test of homes](../reports/homes-and-sequences.md). Each of three brokers got SIGSTOP for 4 or 5 s in turn.
In two runs, all four transactional producers of kafka-python 2.3.0 stalled, and both with `retries=0` did not finish `flush()`.
In the longer run, the transaction was aborted and the batches expired after 120 s, which exceeds W10's 90 s. No acknowledged record was lost.

**Controls.** Neither kind stalled when the paused broker was not its home. On 0.3.0, three of four stalled, so homes are not the cause.

**Cause.** The fenced broker closes its connections. Both kinds [stall on Kafka too](../reports/client-defects-on-kafka.md) when a connection closes with requests in flight.
Without retries, `Sender._fail_batch` calls the `KafkaConnectionError` instance as if it were a class. The `TypeError` leaves the batches incomplete until they expire.
The transactional stall was not traced. Both start without a response, so none can prevent them.
