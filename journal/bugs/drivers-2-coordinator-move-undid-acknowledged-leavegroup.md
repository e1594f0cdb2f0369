# drivers-2: a coordinator's move undid an acknowledged LeaveGroup

**Found by** an independent test of the clients. Kafka 4.4 does the same. The departed member's partitions stayed unread for 45 to 49 s.

**Cause.** A classic group's record is written only at the end of a rebalance.

**Fix.** `LoadedTimers` stores the member's timer as expired until then, so the next coordinator removes it after 1 s. That takes 12 bytes.

**Limits.** The write follows the response in the next event. It needs feature level 1, and fewer than 4,096 such timers in the offsets partition. Otherwise the member expires after its session timeout.

**Cost.** Two small records for each departure.

**Tests.** `LoadedTimersTest` and `findings/drivers/move-undoes-leave.py`.
