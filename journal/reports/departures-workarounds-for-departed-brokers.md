# Test of the workarounds for departed brokers

## departures-1: an Admin client gets wrong answers for a paused broker

**Trigger.** Java 4.3 Admin with `metadata.recovery.strategy=none` and `reconnect.backoff.ms` of 15 or 20 s. Broker 1 gets SIGSTOP.

**Effect.** `describeLogDirs(1)` succeeded while broker 1 was stopped, for both clients on each of two clusters. With three brokers,
`listGroups().all()` returned 33 of 40 groups without an error to both clients (one run). With two brokers it was complete.

**Cause**, by reading. The client keeps the alias of `DepartedBrokerAliases` during its backoff, and connects to it after the restriction of 10 s.

**Script.** `BROKER_COUNT=3 departures/listing-during-pause`.
It was not run with `--control`.

## What held

- The other 48 clients, with a backoff of up to 10 s or with `rebootstrap`, got no wrong answer. Of their 24 listings, 8 timed out at 45 s.
- `departures/offset-commits`, one run with 15 move commands: the offsets of about 330 kafka-python 2.3.0 transactions and about 8 of
  librdkafka were exact, with two groups each and every third transaction aborted. librdkafka logged disconnects from its transaction coordinator.

## Untried leads

- departures-1 on the previous release, and with a client of default settings that pauses for 10 s.
- By reading, `StalledOffsetCommits` closes a healthy connection after commits for groups A, B, A, or a move after the commit.
- Producers that share a client id with a restricted Admin client; killed coordinators; `JoinedBrokerNotice`; a paused broker's return.
