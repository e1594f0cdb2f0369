# promotion-5: a new link continues a diverged copy from another cluster

**State:** fixed.
**Test:** `SynchronizationTest.aNewLinkAdoptsTheTopicsOfADeletedOne`

**Found by:** A new tester of the fixes to links.

**Trigger.** A standby's link to Kafka is replaced by one to the promoted primary, whose topics have the same ids. 40 offsets had other records.

**Cause.** A detached topic was adopted by its id alone.

**Fix.** `link delete` stores the source's cluster id for each unpromoted topic, and only a link to that cluster continues it. A topic that release 0.4.0 has detached has no such entry, and is adopted as before.

**Script.** The tester's script held in its one rerun.
