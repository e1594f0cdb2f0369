# homes-6: a home's empty Fetch response repeats an earlier high watermark

**State:** open.

**Found by** the final check. 3 of 195,354 reads under faults had a high watermark below an offset that had been acknowledged before the
request, such as 7,161 after offset 7,264. All three were empty responses from a home. No record was skipped, and ListOffsets was always right.

**Cause.** If the owner does not answer within the request's `max.wait.ms`, the home responds without records, and with the offsets of that connection's previous
response (`ForwardedFetch.writeEmptyResult`). It does so for up to 8 s while a partition has no owner.

**Effect.** A client with a home that takes its lag, or the end of a partition, from a Fetch response can see too low an end during a fault. The value does not fall within one connection.

**Reproduction.** It depends on timing, and was seen in one run. Runs in which the same client is routed to the owners, the recorder's default, had no such read.

```sh
system-tests/scripts/recorder/run ./tidelog 14000 /tmp/record --profile fast --replicas --duration 300 --set kafka.routing.owner.client.ids=none
```

No fix was tried. An error instead of the empty response would bring back the client defects that homes exist to avoid.
