# adapters-4: Sarama and @platformatic/kafka omitted groups after a scale-out

**State:** fixed.
**Test:** `CoordinatorPlacementTest.movesNoCoordinatorInResize` and `movesCoordinatorsToNewBrokerOnlyOnceClientsKnowIt`, `findings/membership/listing-omits-new-brokers.py`

**Found by** the independent test of stock clients. They listed 76 to 96 of 100 groups without an error. The two clients have different causes.

## @platformatic/kafka: fixed

**Cause.** It fetches metadata before each listing, and `ListingGuard` did detect the move. But the client retries `NOT_COORDINATOR` at that broker alone, three times
at intervals of 1 s. The last retry came after the guard's 3 s, and was merged with the other brokers' earlier answers. All 8 wrong listings of one run took 3.0 to 3.1 s.

**Fix.** This client gets `REASSIGNMENT_IN_PROGRESS`, which it does not retry. It is recognized by ListGroups 5 with its software name or without ApiVersions.

**Cost.** A listing that may span a move fails, as the Java client's does. Some of those were complete by chance.

**Test.** `PlatformaticListingsTest`.

## Sarama: open, as membership-1

In 1.62.0, `clusterAdmin.ListConsumerGroups` takes its brokers from the cache (`client.Brokers()`) before any I/O, and an error in a response causes no refresh.
So a refusal would fail every listing until the periodic refresh, as in the attempt of membership-1. Adding another broker's groups would break
`Broker.ListGroups`, which sends the same request to ask for one broker's groups. The test of membership-1 covers it.

## After 0.3.0

The text above describes 0.3.0. Coordinators now [stay on the lowest ids](../decisions/stable-brokers.md), and a new broker gets none for 11 minutes. Sarama itself was not run again.
