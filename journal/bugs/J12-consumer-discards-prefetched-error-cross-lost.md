# J12: a consumer that discards a prefetched error can cross a lost range silently

**State:** open. Kafka has no such range, so the evidence does not show a defect of the client.
**Expected-to-fail test:** `LostRangeTrackerTest.keepsTheRangeUnreadableAfterAnExplicitSeekToTheBeginning`

The application discards the error itself, and gets every surviving record. On Kafka, [a replay across lost records](../reports/client-defects-on-kafka.md) gets no error either.

**Found by** reading the code. **Partly fixed.**

**Cause.** After `OFFSET_OUT_OF_RANGE`, a rewind to the log start makes the range readable on that connection, so that a consumer with
`auto.offset.reset=earliest` does not loop. An application's own seek discards a prefetched error, and counted as such a reset.

**Fixed.** For Java and librdkafka, a rewind counts only after a ListOffsets request on the same connection, which their resets always
send. A seek to a known offset therefore gets the error again.

**No broker can fix the rest.** A Fetch carries no reset policy. A consumer with `none` whose application calls
`seekToBeginning` after each prefetched error sends exactly the requests of a consumer with `earliest`. A broker that ever lets the
second pass the range also lets the first pass, and one that never does breaks `earliest`. For other libraries, whose resets may use
another connection or a timestamp, the same holds for any rewind. The consumer receives every surviving record, but no error. Since
the fix of [recovery-4](recovery-4-seek-beginning-skipped-records-before-lost.md), this applies to topics without compaction too.

**Rejected.** Answering the first lookup with the start of the range, or the first rewind with another error, reaches the
application. But a consumer with `latest` then jumps to the end of the log instead of replaying, which skips intact records.
Requiring two replays doubles every reset's cost, and fails at the second discarded error.

**Cost.** None.

**Tests.** `AbandonWalTest.replaysACompactedTopicOnceAndStartsAfterALostBeginning` covers the seek to an offset.
`LostRangeTrackerTest.keepsTheRangeUnreadableAfterAnExplicitSeekToTheBeginning` is expected to fail.

## Two other designs, built and dropped

Each ran `AbandonWalTest`, whose Java consumers have `auto.offset.reset=earliest`.

| Design | Result |
|---|---|
| The range stays unreadable until an operator releases it. Only the refusal was built | The test had not ended after 9 minutes, and was stopped: a reset leads back to the same error. After a release, the crossing would be silent again |
| After the rewind, the range returns `CORRUPT_MESSAGE` once, and is readable only if the next Fetch has the same position | `poll()` threw `KafkaException: Encountered corrupt message`. An application that exits on it gets a new connection, and starts again |

Both stop every group with `earliest`, in order to warn a consumer that seeks to the beginning across a loss that an operator has confirmed.
With three WAL replicas, a lost range now needs the loss of two of them.

## The proof, for any format

Let consumer E have `earliest`, and let consumer N have `none` and an application that calls `seekToBeginning` after it has consumed the records before the range, without a further poll.
Both have prefetched the range's first offset. E resets because of the response, and N discards it unread. Both then send ListOffsets for the log start, and fetch from there.
The protocol has no field for the policy, so by induction they send the same requests for any responses that E survives, and those responses pass the range for both or for neither.
Nothing here depends on what a broker stores or how it numbers offsets.

Only the error itself could be omitted, so that every consumer crosses the range silently, as on Kafka. That would remove the promised report for all of them.
