# drivers-3: librdkafka's lookups and admin calls keep failing after a move

**State:** fixed.
**Test:** `RoutedRequestsTest.answersRequestsWithSeveralTargetsEquallyOnEveryBroker`, `findings/drivers/lookups-after-move.py`

Kafka has the same behavior after a change of leaders.

**Found by** the independent test of client releases. After one move, `delete_records`, `offsets_for_times` (up to 2.8) and `query_watermark_offsets` (up to 2.1)
failed for 891 s in a client without an assignment. `describe_consumer_groups` and `alter_consumer_group_offsets` still failed after 960 s.

**Cause.** These calls keep the cached leader or coordinator after an error.

**Failed attempt.** After `NOT_LEADER_OR_FOLLOWER` in ListOffsets or DeleteRecords, the broker closed a librdkafka connection that had neither produced nor consumed.
None of the nine affected clients of 2.0.2, 2.1.1, 2.8.0 and 2.14.1 recovered in 30 s, and eight also got timeouts. The change was dropped.
By reading, a disconnect forces a refresh only if another connection is usable at that moment, and the refresh after a reconnect omits cached topics
(`rd_kafka_metadata_refresh_topics`).

**No error code helps the group calls.** In 2.14.1, only the handler of TxnOffsetCommit calls `rd_kafka_coord_cache_evict`. `rd_kafka_coord_req_fsm` repeats
its lookup only while the cached coordinator remains unreachable.

**Not tried.** Forwarding the requests to the owner needs a new call between brokers, which must carry the client's principal.

**To avoid it,** replace the client after the error.

**Test,** expected to fail: `findings/drivers/lookups-after-move.py`.

## After 0.3.0

The text above describes 0.3.0. The cached broker now [forwards](../decisions/request-routing.md) these requests to the owners.
