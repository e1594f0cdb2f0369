# J58: the `load` profile lacked retention and stock clients

**Found by** the independent review of the tests. Both were removed after consumers lagged by 214 s on 8 cores.

**Fix.** The profile has 8 Java producers, Java consumers and 180 s of retention again. On 32 shared cores,
`--profile load --faults 60 --duration 380` delivered 8,184,026 records through 215 faults, at most 100 s late, without a violation.

Two bounds on cost had been loosened too. Both are restored beside their replacements, and run in simulated time.

- `TimestampLookupTest` again requires fewer than 750 reads. It counts 468.
- `MaintenanceTest.makesOneQueryPerPollAndNoWriteWhenIdle` again allows one query per broker and poll. The second query refreshes indexes
  that are half as old as `history.delete.delay.ms`, which is 100 ms in the fixture, so this test sets 10 minutes.
