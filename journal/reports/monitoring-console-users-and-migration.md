# Test of the fixes to the console, users and migration

Tested at `38d7fd75`. The scripts are in `findings/monitoring`.

## monitoring-1: the console applies a deleted topic's offset to its successor

**Promises.** O12 and O14.

**Trigger.** A topic is re-created while a transaction has a pending offset in it. The transaction then commits or aborts.

**Effect.** OffsetFetch correctly returns no offset, but the console and `/metrics/lag` show a lag of 0 with 100 unread records. A restart clears it.

**Cause,** by reading. `BrokerInspection.addCommittedOffset` ignores the offset's topic id.

**Script.** `recreated_topic_offsets.py` without `PREVIOUS_LAUNCHER` showed it in two of two runs. The control passes.

## Results

| Change | Result |
|---|---|
| operator-18, guards-5, guards-16, ledger-6 | Each original script passes, in one run |
| ledger-6 | OffsetFetch is right in seven variants of commit, abort and upgrade, also after a restart |
| console-1, console-3, console-4 | `action_status.py` passes on the API: 60 moves, a frozen broker, a drain and the loss of all brokers. No browser ran |
| console-5 | Only read |
| J44 | Only read. `deleted_users.py` ended before its first deletion, at the user `*`. It has not run since that user was removed |
| frameworks-1, frameworks-2 | Only read. `migration-checks` failed in its setup on Kafka. It has not run since its correction |

By reading, the changed `HealthTest`, `DeletedUserTest`, `FakeFleet` and `ConsoleAccuracyTest` are at least as strict as before.

## Leads

- Seen once: a Produce request of a user named `*` closed its connection with `IllegalArgumentException: duplicate element: User:*`.
- Seen in one run: a user with a non-ASCII name could authenticate with PLAIN, but not with SCRAM. Kafka was not compared.
- By reading: after a topic is re-created on Kafka with fewer records, the reset in `check-copy` clamps MirrorMaker's old position to the new end. The check would pass with nothing copied.
- By reading: the Drain dialog counts DRAIN events when it opens. If the broker is restarted with a drain before the operator confirms, the dialog reports "has drained" at once.
