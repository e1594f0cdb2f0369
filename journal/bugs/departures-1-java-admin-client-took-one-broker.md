# departures-1: a Java Admin client took one broker's answers for another's

**Found by** the independent check of the fix of [clients-6](clients-6-scale-blocked-listoffsets-java-4-0.md). With `reconnect.backoff.ms` of 15 s and no rebootstrap, `listGroups()` returned 33 of 40 groups without an error.

**Cause,** by reading. That fix listed a departed broker under a live one's address, and refused broker-specific requests for only 10 s. The client connected later.

**Fix.** That change is undone, since the old bug only fails one call. `findings/departures/listing-during-pause` showed the bug, and has passed since with three brokers.

**Test.** `MetadataProtocolTest.listsNoDepartedBroker`.
