# Bounding requests, and comparing with Kafka

**Problem.** A bad request must cost only its own connection. Produce and Fetch have their own bounded parsers; all
other APIs go through Kafka's generated classes, at first with only a 16 MiB limit.

## What a small request could do

| Request | Effect before | Found by |
|---|---|---|
| 2,000 equal keys in a keyed array, about 50 KB | The handler thread was busy for more than 90 s, so no client got Metadata | Repeating one element of a request of every API |
| 8 million empty topic names, 16 MB | By calculation, more than 300 MB of a 768 MB heap; never run without the limit | Review |

Stack samples showed `ImplicitLinkedHashCollection.changeCapacity`: growing removes each element, each removal reseats
the rest of its probe run, and each reseat probes that run, which is cubic. The expectation had been quadratic, and
therefore harmless at 2,000.

| Option | Result |
|---|---|
| More handler threads | Not built. One request per thread would still occupy them all |
| Refuse repeated strings while parsing | Not built. Config names, principals and empty metadata repeat legitimately |
| Count fields, and check the thread's CPU time every 256 fields, in the `Readable` | Chosen. The worst request of each API now delays another client by 0.8 s, since one growth step cannot be interrupted. Wall time would refuse valid requests after a pause |
| Limit repetitions after parsing | Added for the five APIs in which a plain list becomes a keyed response |

Distinct names with colliding hash codes can still make those five responses slow. That needs an authenticated client,
and Kafka's handlers use the same collections.

## Two more, found by review

**DeleteTopics with unknown ids.** The repetition limit compared the request's ids, which were distinct. But the response
is keyed by name, and the result for an unknown or denied id has none. Collecting 512 such results took 0.05 s and 1,000
took 0.4 s; a request with 20,000 was not answered within 90 s. Limiting all ids would refuse the deletion of many
existing topics, so only those without a name in the result count, and 512 are allowed. `TopicDeletionLimitTest`.

**Deleting another group's config.** An entry is named `KEY/GROUP`, and only the keys that remain after a change were
validated. Deleting `consumer.heartbeat.interval.ms/team` from the group `orders` therefore deleted that setting of
`team/orders`, with ACLs checked only for `orders`. Such a key is now ignored, like any other key that is not set.
`GroupConfigTest`.

## The differential test

| Option | Result |
|---|---|
| A generator per API | Not built: 241 API versions |
| Walk each version's schema, and choose values by field name | Chosen. About 750 lines, which also feed the fuzz test and the test that every API checks ACLs |

The first run had 3,751 requests. Tidelog's own faults among the differences of all runs:

- A Fetch with `max.wait.ms=0` never got `OFFSET_OUT_OF_RANGE` on its first attempt, because the answer waits for a WAL
  write. The response now waits up to 250 ms for that write.
- After a topic was altered, a Fetch response listed it twice.
- Partial ACL denials dropped items (see `listener-security.md`).
- Other error codes than Kafka's for invalid topic names, endpoint types and ACL hosts, and another order of checks in
  Produce.

The differential test needs a Kafka, so these have regression tests that run without one: `ErrorCodeTest`,
`ApiAuthorizerTest`, `FetchProtocolTest.listsTopicOnceAfterItsConfigChanged` and
`AuthorizationTest.appliesOnlyTheAllowedItemsOfRequest`.

A fixed 60 ms wait after administrative requests gave false differences on a busy machine, because Kafka's broker
applies a change after its controller has confirmed it. The test now writes a quota and waits until it is visible, twice.

A run of 750 s had two sequences in which an empty group existed on only one side. The first guess was that a refused
TxnOffsetCommit rolled the coordinator's state back. The times showed otherwise: one sequence began 10 minutes after
Tidelog's coordinator had loaded, and the other about 60 minutes after Kafka's, and both delete empty groups every 10
minutes. One similar difference in an earlier run fits neither timer and did not recur with its seed.
