# The rebuilt Fetch path

## The problem

In user space, Fetch cost 3.2 s/GB on fleet, 7.2 on fanout and 15.3 on trough, against 1.3 for a prototype on fleet. Its sends cost another 1.8, 10.4 and 17.2.
Every cycle starts with cold CPU caches, and an entry was loaded three times for each response: for its request, its notification and its evaluation.
With its range it took about five cache lines, and its partition three more. Each confirmation allocated an array, and a task for each loop.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How does a loop find changes? | A task with the changed ids; a scan of each session; a ring of slots | The ring. A scan costs 2,700 sessions times 21 words in every cycle of trough. A reader that the ring overtakes marks all its slots |
| What does a change touch? | Linked entry objects; one mask of 64 bits for each session; one word for every 64 entries | The last. With one mask, a change in a session of 65,536 entries would cost 1,024 checks |
| Where is an entry? | A row of a `long[]`; a small object, with a second one for rare state | Objects, of about two lines. By estimate, rows would save another 0.3% on fleet, and cost a miss more for a session of one partition. Cold reads and lost ranges need an object anyway. Rows were not built |
| What does an evaluation check? | Everything; or only the offsets, while the partition's version is unchanged | The version. It also detects the reuse of a slot. An entry with a lost range is never marked as verified |
| When is a request read? | On arrival; or in its turn | In its turn, so that the connection and the entries are loaded once. The first bound, 100 ms, ended about an eighth of fanout's deferrals, each at the cost of an empty evaluation and a timer. It is now 250 ms, and a second request ends it |
| When are many consumers answered? | At a fixed phase, and at once after an idle period; or a fixed time after the first new batch | The latter. For Poisson arrivals at rate λ and a delay of T, it needs 1 / (T + 1/λ) responses a second. For λT = 1 that is 0.5/T, against 0.63/T for a fixed phase and more with immediate responses |
| Which thread routes a cold read? | The log thread; or the caller's | The caller's. The log thread saw the view and the aborted transactions atomically. `ChainReader` now reads the view again after the transactions, and repeats the step if its link changed |

## Results

An idle machine with 32 cores ran three clusters at once, each with one broker, one controller and its services on four cores, files in memory and random
payloads. Fleet had Java clients at 25 MB/s, fanout 24,000 records/s and trough 20,000. Each run had 30 s of warm-up and 20 s of measurement, of which 13 s give the network threads'
CPU for each GB of batches. All runs were verified, and steal time was at most 0.1 cores. The builds alternated.

A is the parent of `39067f7c`. B is `39067f7c` with `8b8ffe9b`.

| Load | Build | Network threads, s/GB | Broker, s/GB | Responses/s, thousands | Acknowledgement p99, ms | End-to-end p50 | End-to-end p99 |
|---|---|---|---|---|---|---|---|
| Fleet | A | 10.6, 9.4, 9.4 | 19.8, 16.2, 16.1 | 0.8 | 18, 13, 13 | 15, 14, 14 | 31, 25, 25 |
| | B | 8.2, 9.0, 8.7 | 16.0, 15.4, 15.4 | 0.8 | 12, 12, 12 | 14, 14, 14 | 25, 24, 24 |
| Fanout | A | 30.6, 34.2, 33.6 | 37.8, 40.3, 39.7 | 26.5, 27.7, 27.8 | 37, 15, 14 | 18, 16, 16 | 62, 35, 36 |
| | B | 26.7, 29.4, 28.2 | 32.3, 34.9, 34.2 | 21.9, 22.8, 22.7 | 39, 13, 12 | 21, 21, 20 | 71, 36, 35 |
| Trough | A | 47.9, 44.2, 45.2 | 59.0, 55.2, 55.5 | 36.2, 38.6, 38.0 | 49, 18, 31 | 16, 12, 13 | 71, 38, 46 |
| | B | 36.7, 37.3, 39.4 | 46.3, 47.4, 47.8 | 31.6, 30.8, 32.0 | 37, 16, 15 | 25, 26, 24 | 68, 43, 41 |

The first round was slow for both builds, for an unknown reason. Holding accounts for the 17-18% fewer responses. The bits, the smaller entries and
the deferred reads were measured only together.

**Holding costs median latency:** 5 ms on fanout and 12 ms on trough, where most consumers were answered at once before.

### Stalls, and the period of a few consumers

B missed 40 ms on trough, because the delay was counted from the confirmation and in cycles that actually ran. `e2ff69b7` counts the cycles that a stall takes,
and lets a few consumers share every fourth cycle instead of every third. The first change acts only on fanout and trough, and the second only on fleet.

D is `e22038a0`, and C is D without `e2ff69b7`. These runs had 25 s of warm-up, 15 s of measurement, three cores for fleet's cluster, and a fourth cluster with bulk at
60 MB/s. All were verified. Steal time was 0.09 cores in C's first run, and otherwise at most 0.01.

| Load | Build | Network threads, s/GB | Acknowledgement p99, ms | End-to-end p99 |
|---|---|---|---|---|
| Fleet | C | 7.4, 6.9, 6.7 | 14.0, 12.1, 12.4 | 27, 24, 26 |
| | D | 6.6, 6.7, 7.2 | 12.3, 12.0, 12.7 | 30, 29, 31 |
| Fanout | C | 25.0, 22.6, 24.0 | 15.6, 9.3, 9.6 | 39, 32, 32 |
| | D | 23.2, 22.7, 24.0 | 10.3, 9.6, 10.1 | 30, 30, 31 |
| Trough | C | 35.0, 32.1, 30.2 | 17.0, 10.6, 10.2 | 44, 35, 34 |
| | D | 29.8, 31.7, 34.1 | 12.4, 10.6, 11.5 | 32, 32, 32 |
| Bulk | C | 3.9, 2.9, 3.0 | 14.8, 10.5, 10.8 | 17, 11, 12 |
| | D | 2.7, 2.7, 3.0 | 11.1, 10.9, 11.3 | 12, 12, 12 |

Counting stalls takes 2-3 ms off the p99, for about 1% more responses. The fourth cycle saves a quarter of fleet's responses and costs 4 ms. **Its CPU gain, 3% by
the medians, is within the noise.** It stays, because the end-to-end p99 exceeds that of acknowledgements by 17-18 ms, so their limit of 20 ms is reached before its own 40 ms.

The cache misses that `d3ebde30` removes, and the routing of cold reads, were not timed.

## What remains

These are single profiles of 10 s on a busy host.

| Fetch, s/GB | Before | After |
|---|---|---|
| Fleet at 25 MB/s, user space | 3.0 | 1.9, of which the copy is 0.6 and the batch index 0.3 |
| Fleet, sends | 1.3 | 1.5 |
| Fleet at 12 MB/s with librdkafka, user space, with the other changes up to `5eb3693d` | 9.3 | 3.7 |

On fanout a response takes about 7 µs in user space, 4.5 µs to receive its request and 12 µs to send. No frame of Fetch in user space has over 1.5% of the
network threads, so further gains need fewer responses: fewer consumers for each broker.

## Wrong guesses

- I expected flat rows for entries to be the main gain. Counting cache lines suggested that the number of cold passes matters more than an entry's layout.
- The first policy switched on the rate of responses for each cycle. Holding lowers that rate by up to eight times with cycles of 1 ms, so it could
  oscillate. It now counts distinct consumers in 30 ms.
- The delay first counted cycles from the confirmation, so every stall was added to it.
