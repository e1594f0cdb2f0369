# A Fetch response has only what the owner said after the request

**Problem.** Homes and readers answered from what an owner had said earlier. Independent testers got a lag of 0 with 5,000 records unread
([checker-5](../bugs/checker-5-reader-reports-stale-high-watermark.md)), a stale high watermark during a pause of 0.5 s ([homes-6](../bugs/homes-6-empty-fetch-repeats-high-watermark.md)),
and deleted records ([leads-7](../bugs/leads-7-home-serves-deleted-records.md)). The responses that a home kept for the next request also [halted it](../bugs/routing-1-forwarded-responses-halt-home.md).

## Homes

Only the chosen options were built. The others were rejected from the clients' behavior.

| How to learn the idle owners' offsets | Assessment |
|---|---|
| Leave their requests waiting, and use the last offsets | The former design. A waiting request does not prove that the owner is running |
| Ask all owners without a wait at each request's arrival, and then wait | No round trip between a record and its delivery, but five messages for each idle owner, and the state between requests remains |
| **End the wait at all owners once one has records** | Three messages for each idle owner, and one round trip. The home keeps no response between requests |

| If an owner does not answer | Assessment |
|---|---|
| Report -1 without an error | Java ignores it, but kafka-python's `highwater()` would return it, and a computed lag would be negative |
| Omit the partition | Sarama fails it, and Java discards the whole response |
| A retriable error | KafkaJS discards the response and rejoins its group, which homes exist to avoid |
| **Hold the response, for up to 8 s** | The consumer's other partitions wait through a takeover. After the 8 s, later responses no longer wait for the failed partitions |

**Wrong guess:** that the error after those 8 s harms only its partition. KafkaJS discarded every such response, so [it alone gets the omission](../bugs/tunnels-3-failed-owner-stops-kafkajs.md).

In [one pair of runs at each of two rates](../runs/benchmarks-0.5.0.md#homes), the round trip added no visible latency.

Records that exceed `max.bytes` are now fetched again, and the owner that was served least recently goes first.

## Memory

A request needs every owner's response, so it can hold one while it waits for memory for the next. A budget without an exemption would deadlock, and the former
exemption covered every connection that held a response. Now one connection at a time may exceed the budget, by two responses. That suffices, because a request keeps
only one owner's records while memory is exhausted. Records that have waited 0.5 s for another owner are then dropped too, so that a frozen owner does not block the consumers of the others.

## Readers

| Option | Assessment |
|---|---|
| Refresh only for a response that reaches the copy's end | Fixes the lag of 0, but a lagging consumer still gets a high watermark that is seconds old |
| **Refresh every partition that a response lists** | Deletes the check of the view version. A replay's polls again list all its partitions, which took 9% instead of 3% of a reader's samples [when that check was added](readers.md) |

A response that must list an unrefreshed partition now waits for the owner's 2 s, instead of 250 ms. An incremental one omits it, as before.
