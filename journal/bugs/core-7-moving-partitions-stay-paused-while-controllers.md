# core-7: moving partitions stay paused while the controllers have no leader

**State:** open. Reduced.
**Expected-to-fail test:** `LeaderlessHandoffTest.servesEveryPartitionWithoutALeader`

**Found by** the independent test of the core. Two of three controllers were killed during a reassignment, and 256 of 3,000 partitions
acknowledged nothing for the whole outage. **This is reduced, and stays open.**

**Cause.** After a source has submitted a commit, its tail stays frozen until a view shows the outcome. A round froze 256 tails together.

**Fix.** `MoveQueue` lets a broker send or receive 32 partitions at a time, or 1/64 of the source's partitions if that is more, up to
`balancer.moves.per.broker`. The script now reports 46 of 3,000. When 20 brokers drain to 3, the bound falls from 768 to 96.
An evacuated broker keeps rounds of 256, because it already fails its clients and each of its rounds is slow.
The fleet's bound of about 1,024 is unchanged, and a resize between 30 and 120 brokers still reaches 960. The handoff and its model are unchanged.

**Failed attempt.** I first limited the source to three transfers of 16 tails, each counted until the view showed its outcome. I withdrew that after
reading `AppendPipeline`: the pauses followed each other without a gap, so each of a client's pipelined requests would wait for another one.
[Resizing](../decisions/resizing.md#pauses) measured that effect. The controller's rounds have the gap.

**Why the rest needs another protocol.** After the submission, two histories look the same to both brokers:

| The lost leader | The next leader | So it is wrong if |
|---|---|---|
| Committed the handoff | Has sealed the source's tail at the frozen offset | The source appends. `model/ownership.pml` has this as `WITHOUT_WAIT_FOR_OUTCOME` |
| Aborted the attempt | Keeps the source as the owner, and the target discards its state | The target appends |

So neither may serve. Only a protocol in which the brokers' WALs decide a handoff, and the controller and every recoverer adopt that decision, removes
this. A source could resume a tail whose commit it has not sent while it knows no leader. I did not build that: it lowers no bound, and would abort moves at each election.

**Cost.** A drain of 500 partitions takes 16 rounds instead of 2, and a drain of any size about 135 more at most. Each round is two commands, and
clients refresh their metadata more often.

**Tests.** `LeaderlessHandoffTest`, which found 256 paused partitions without the fix, and `BalancerTest.sizesARoundByThePartitionsOfItsSource`.
`LeaderlessHandoffTest.servesEveryPartitionWithoutALeader` is expected to fail. `BalancerTest.limitsTheMovesInProgressWhileManyBrokersDrain` now keeps 40 brokers,
because 20 no longer reach the fleet's limit, and its upper bound is lower.
