# membership-1: clients with old metadata list only some groups after a scale-out

**State:** open for a reassignment, a drain or a takeover. Fixed for a scale-out, also across an election.
**Test:** `CoordinatorPlacementTest.movesNoCoordinatorInResize` and `movesCoordinatorsToNewBrokerOnlyOnceClientsKnowIt`, `findings/membership/listing-omits-new-brokers.py`
**Expected-to-fail test:** `GroupCoordinatorTest.listsAllGroupsOrFailsIfTheClientDoesNotKnowTheTargetOfAMove`

**Found by** the independent check of the fixes for groups. Existing admin clients of librdkafka and kafka-python listed 48 of 100 groups without an error, until their
metadata refresh after about 5 minutes.

**Cause.** These clients ask only the brokers in their cached metadata, and the balancer moves coordinators to new brokers. The Java client fetches metadata before each listing.

**Failed attempt.** For 5 minutes after a move, the source asked the target whether the client had ever sent it a listing, and answered `NOT_COORDINATOR` if none arrived within 1 s.
In the finder's scenario, both clients then failed each of three listings in 14 s, because the error did not make them ask the new brokers.
A client with fresh metadata that asks one broker after another, and whose result is correct today, also failed each time. The change was dropped.

**Why no answer suits both.** kafka-python's `list_consumer_groups()` with only broker 0 in its cache sends the same request as `list_consumer_groups(broker_ids=[0])`. It chooses the brokers
before any I/O. The first call needs all groups, and the second is documented to return those of broker 0, so adding the target's groups or failing breaks the second.

**Not tried.** The balancer could keep coordinators off a new broker for 5 minutes. That would cover a plain scale-out with default clients, but not a drain or a takeover, which cannot wait.

**Test**, expected to fail: `GroupCoordinatorTest.listsAllGroupsOrFailsIfTheClientDoesNotKnowTheTargetOfAMove`.

## After 0.3.0

The text above describes 0.3.0. Coordinators now [stay on the lowest ids](../decisions/stable-brokers.md), and a new broker gets none for 11 minutes.
The script no longer requires that a coordinator moves. The expected-to-fail test's trigger is a manual reassignment.
As [on Kafka](../reports/client-defects-on-kafka.md), that, or replacing the coordinators' brokers with new ids, still needs a metadata refresh.

## An election ended the wait

The wait was only in the leader's memory, and a new leader took every broker for known. The entry `known-brokers.v1` now lists the brokers whose wait has ended (`BrokerDiscovery`),
and a new leader repeats the wait of the others. `CoordinatorPlacementTest.anElectionDoesNotEndTheWaitOfANewBroker` shows it.
Taking only the owners of coordinators for known would need no entry, but after a rolling restart with elections the coordinators would stay on the last brokers for 11 minutes.

**Cost.** One decision when a broker's wait ends or a broker is removed. Each election during the wait starts it again.

## What remains

The moves that cannot wait remain. The argument above shows only that no answer suits both calls while FindCoordinator names the real owner, so it is no proof that the bug cannot be fixed.

| Design, not built | Assessment |
|---|---|
| For 11 minutes, FindCoordinator names a known broker, which forwards the group's requests and lists the group | Both calls are then right. It needs listings of single shards between brokers, a `ListingGuard` for the advertised owners, and forwarding for clients that now reach the owner directly. The end of the period is a second move for every member |
| A reassignment waits too | An operator's command would take 11 minutes, and a takeover still cannot wait |
