# Stock clients and the migration guide

The worst bugs come first. The scripts are in `adapters/`, and each one's header names the programs that it needs. The load average was 50 to 125 on 32 cores.
Only adapters-7 and adapters-8 ran against Kafka. By the clients' source, adapters-1 and adapters-3 to adapters-5 can occur there too, after a change of leader or a new broker.

## adapters-7: two instances of a transactional producer share an epoch, and a committed record is lost

| | |
|---|---|
| Promises | B1, P9 and P10 |
| Trigger | Two @platformatic/kafka producers with one new transactional id call `beginTransaction()` before either sends. No fault or move |
| Effect | Both get the same producer id and epoch. Both sends and both commits succeed, but the second record is taken for a duplicate and is not stored |
| Cause | The client sends InitProducerId with the identity (0, 0). For an unknown id, `TransactionTransitions.initializeProducer` stores that as `previousProducer`, so the second request looks like a retry |
| Repetitions | 3 of 3, with 2.20.0 and 2.12.1, and once on the previous release. The control, with two ids, stores both |
| On Kafka | The second instance is fenced, and nothing is lost |
| Script | `two-instances-share-an-epoch.py` |

## adapters-1: default KafkaJS and Sarama consumers skip acknowledged records

| | |
|---|---|
| Promises | W7 and K5 |
| Trigger | A running group consumer has no commit for a partition, as in a new, grown or quiet topic. Its first record arrives during `tidelog scale` (KafkaJS, no fault) or a broker's kill (Sarama) |
| Effect | The consumer omits that record without an error, and delivers later ones. Of 299 partitions, KafkaJS 2.2.4 skipped in 6 and 15, and Sarama 1.62.0 in 37 and 73 |
| Cause | `NOT_LEADER_OR_FOLLOWER` in a Fetch response makes KafkaJS join again, and the kill ends Sarama's session. Both then look up the latest offset again for each partition without a commit. Undoing J28 removed only one cause of such a join |
| Repetitions | KafkaJS 2 of 2, Sarama 2 of 2. The control skips none. librdkafka, kafka-python and @platformatic/kafka 2.20.0 skipped none |
| Script | `first-records-skipped.py` |

The recommended settings name no start position. The matrix starts every consumer at the earliest offset, and so cannot show this.

## adapters-2: a migrated streams group still processes its input twice

| | |
|---|---|
| Promises | K8, and the guide's statement that it copies the groups' positions. The fix of frameworks-1 is incomplete |
| Trigger | The steps of docs/guides/migration.md in their order: MirrorMaker is running, and then the application changes to `group.protocol=classic` |
| Effect | Every count is 201 instead of 101. The only warning is "Group counter not found" in step 3 |
| Cause | MirrorMaker lists groups every 600 s, because the guide does not set `refresh.groups.interval.seconds`. Step 3 lists no partition, and `add-missing-offsets` accepts the now classic group and sets offset 0. The script of frameworks-1 changes the protocol while MirrorMaker is starting |
| Repetitions | 2 of 2. The control, which changes the protocol before MirrorMaker starts, has the right counts |
| Script | `migration-late-protocol-switch.py` |

## adapters-3: kafka-go lists too few groups without an error

| | |
|---|---|
| Promises | K1 and K5 |
| Trigger | `Client.ListGroups` of 0.4.51, with a `MetadataTTL` of 1 s, during `tidelog scale`. No fault |
| Effect | 0 of 200 groups in a scale-in, and about half for 3 s in a scale-out. 124 of 2,016 and 100 of 1,976 listings were wrong |
| Cause | By reading: its `Merge` drops each broker's error code. A broker refuses a listing with an empty list, also for the partitions that it has loaded. A closed connection does reach the caller |
| Repetitions | 2 of 2 with a listing every 10 ms. An earlier run, with other steps and one every 100 ms, missed it. The control's 827 listings were complete |
| Script | `kafka-go-lists-too-few-groups.py` |

## adapters-4: Sarama and @platformatic/kafka omit a new broker's groups

| | |
|---|---|
| Promises | K1 and K5. The README names only librdkafka and kafka-python under membership-1 |
| Trigger | An existing admin client lists groups during a scale-out, or a broker's return after a restart |
| Effect | 76 to 96 of 100 groups without an error, in 68 and 6 listings of Sarama 1.62.0, and 3 and 1 of @platformatic/kafka 2.20.0 |
| Cause | Probably that of membership-1: the client's list of brokers is outdated. Not traced |
| Repetitions | 2 of 2. The control's listings were complete |
| Script | `admin-answers.py` |

## adapters-8: one move slows a concurrent @platformatic/kafka producer for the rest of the run

| | |
|---|---|
| Promises | B5, M1 and K5 |
| Trigger | Version 2.20.0 with `idempotent: true` has concurrent `send()` calls while a partition moves. No fault |
| Effect | 25 to 40 s after one move, the median of 64 callers was 2 s instead of 14 ms. After a resize, calls took up to 12.5 and 14.2 s, and with 8 callers every call took 1 s. No record was lost |
| Cause | The new leader kept answering `NOT_ENOUGH_REPLICAS`, over 1,600 times. Probably each refused batch waits 1 s for its retry, so every newer batch finds a sequence gap and is refused too |
| Repetitions | 2 of 2 with one move, and 2 of 2 with a resize. The control's slowest call took 0.1 s |
| On Kafka | The median was 3 ms after the same reassignment, in one run |
| Scripts | `concurrent-sends-stay-slow.py`, and `concurrent_client.cjs` in `matrix/resize-and-kill.py` |

## adapters-5: kafka-python's `end_offsets()` keeps failing after a move

| | |
|---|---|
| Promises | K5 and M1 |
| Trigger | A consumer of 2.3.0 without a subscription calls `end_offsets()` after a partition has moved |
| Effect | It raises `AttributeError`, in up to 755 consecutive calls. After a scale-out, its admin client's `list_consumer_groups()` raised `KafkaConnectionError` until the run ended |
| Cause | By reading: `_fetch_offsets_by_times` reads `future.exception.invalid_metadata` of a successful future, and so never requests a refresh. The admin client's failure was not traced |
| Repetitions | 2 of 2, and no error in the control |
| Script | `admin-answers.py` prints the error counts. They do not affect its exit code |

## adapters-6: connections outlive the deletion of a user that is created again

| | |
|---|---|
| Promise | docs/guides/security.md since J44: a deletion closes idle connections within a second. S6 itself holds, and only journal/bugs/J44-deleted-user-kept-open-connections-five.md names the exception |
| Trigger | One Admin call deletes a user with a leaked password, and the next creates it with a new one |
| Effect | 7 and 6 of 8 idle connections still wrote 5 s later |
| Cause | `Credentials.hasUser` polls for the name, and does not record a deletion |
| Repetitions | 2 of 2. With 3 s between the calls, all 8 are closed |
| Script | `deleted-user.py` |

## The client table of docs/reference/compatibility.md

Each row ran once more with `matrix/resize-and-kill.py`. The Go clients were built with older compression libraries, and without lz4.

| Client | Acknowledged | Failed calls | Lost | Stored twice | Slowest call | Slowest delivery |
|---|---|---|---|---|---|---|
| Java 2.1.1, 2.8.2, 3.9.1 and 4.4.0 | 143,360 | 0 | 0 | 0 | 0.9 s | 1.2 s |
| librdkafka 2.0.2 and 2.14 | 69,500 | 0 | 0 | 0 | 1.7 s | 1.3 s |
| kafka-python 2.3 | 35,210 | 0 | 0 | 0 | 0.6 s | **4.1 s** |
| Sarama 1.62.0 | 23,200 | 0 | 0 | 0 | 0.7 s | 2.6 s |
| franz-go 1.22.5 | 42,510 | 0 | 0 | 0 | 0.5 s | 1.8 s |
| franz-go, four with defaults | 167,360 | 0 | 0 | 0 | 7.0 s; three took 0.6 s | 2.3 s |
| kafka-go 0.4.51 | 31,860 | 0 | 0 | 0 | 1.5 s | 2.3 s |
| kafka-go, eight with defaults | 209,220 | 3 | 0 | 0 | 8.4 s | 6.8 s |
| KafkaJS 2.2.4, four | 146,280 | 0 | 0 | 530 | 3.3 s | **30.9 s** |
| KafkaJS, idempotent | 28,340 | 4 | 51 | 26 | 8.0 s | **30.2 s** |
| @platformatic/kafka 2.20.0 | 38,460 | 0 | 0 | 0 | 1.0 s | 3.3 s |
| @platformatic/kafka 2.20.0, defaults | 38,560 | 0 | 0 | 0 | 1.0 s | 2.8 s |
| @platformatic/kafka 2.12.1 | 7,890 | 0 | 0 | 0 | Hung | Unknown, without input |
| @platformatic/kafka 2.12.1, defaults | 28,510 | 12 | 0 | 116 | 3.2 s | Stopped |

**No longer true:** the slowest deliveries of both KafkaJS rows, 5.9 s and 3.5 s. Four of five consumers took over 30 s, as expected since the fix of J28 was undone.
kafka-python's 0.6 s was 4.1 s, which was not traced. Every zero in the document is still zero.

## What held

- **franz-go** (classic and KIP-848) **and Sarama** (default and highest version), with `transaction_client.go` in `frameworks/client-matrix.py --secure`.
  With TLS, SCRAM, ACLs, re-authentication, moves every 2 s and eight faults, 113,857 records and 227,714 transactional copies were exact, without a client error.
- **frameworks-5**, with `timeout_client.py`: librdkafka 2.0.2 and 2.14 committed 2,937 transactions and aborted 1,296, many after their timeout.
  Through moves and ten faults, none had a wrong outcome or a fatal error.
- **Committed offsets, end offsets and group states** were never wrong in `admin-answers.py`.
- **J44:** user names with `,`, `=`, `@` or a space keep their connections until their deletion.
- kafka-go replayed 5,000 records after a restart with each `MaxWait` from 50 ms to 1 s.
- **Quotas:** 11 throttled clients of the table went through a resize and a kill without a failed call or a lost record. kafka-python's producer stalled for 42 s once it was throttled, and stalls on Kafka too.
- **`pipelines/pipeline-load.py`**, once: Streams, Connect and MirrorMaker delivered 23,600 records exactly.
- **@platformatic/kafka 2.20.0**, with `platformatic_client.cjs`: 22,595 records of idempotent and transactional producers were stored and read exactly.
  After one transaction timed out, every new instance with its id was fenced, because of the identity (0, 0).
- **J10:** the consumer of 2.12.1 followed the resize, and stopped at the first kill. **J11:** three of four default franz-go producers had no call above 0.6 s.

## Untried leads

- adapters-1 with a slow handler, which widens the interval, and with KafkaJS's `autoCommit: false`.
- adapters-2 for any group whose first commit is less than 600 s old. adapters-3 with Sarama 1.22.1.
- `check-copy` was read, and succeeded on complete copies. No way to pass it with an incomplete copy was found, except by re-creating the topic on Tidelog, which was not run.
- J11's probes with RPC TLS, and a franz-go consumer of a pattern, whose refresh is not delayed. KafkaJS producers with TLS. Network cuts.
