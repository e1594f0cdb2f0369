# acceptance-3: librdkafka's `close()` never returns after an outage

**State:** open. See the proof below.
**Expected-to-fail test:** `system-tests/scripts/reproductions/close_hangs_after_outage.py`

**Open, with a proof.**

**Found by** the independent test with recorded clients. A classic member of 2.14 does not poll during an outage that exceeds its session timeout.
Its topic gets more partitions, and it closes while its coordinator is not connected.

**Cause,** by the source of 2.14.1 and the debug log.

1. The session timeout queues a revocation callback.
2. A Metadata response has the new partition count. `rd_kafka_cgrp_metadata_update_check` rejoins although that callback is queued, and the new assignment queues a second one.
3. `close()` serves the first callback. Without a coordinator there is no LeaveGroup to wait for, so the group terminates.
4. The second callback sends an operation to the group, and waits without a timeout. If it was queued just before the termination,
   `rd_kafka_cgrp_op_serve` destroys it without a reply. The release candidates of 2.17 still do so.

Step 4 is a race between two of the client's threads. With the debug log enabled, 6 of 6 processes blocked on Tidelog and 6 of 6 on Kafka 4.4,
with the same sequence of states. One run on Kafka without that log blocked none.

**Proof.** In steps 1, 3 and 4 the client has no connection to its coordinator, and waits for no response. In step 2 it has discarded its member id and its
assignment, so its Metadata and JoinGroup requests equal those of a member that has served the callback. A broker could only hide new partitions from every
consumer, or refuse every new member.

**To avoid it,** call `poll()` just before `close()`, which serves the queued callbacks.

**Expected failure.** `system-tests/scripts/reproductions/close_hangs_after_outage.py`.
