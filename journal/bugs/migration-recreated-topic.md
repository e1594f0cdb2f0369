# `check-copy` approved a topic that was re-created on Kafka

**Found by** reading, in the independent test of the monitoring. None of the new topic's records had to be copied for the check to pass.

**Cause.** MirrorMaker stores its position by topic name. The check moved a group to that position, which Kafka's tool lowers to the
new topic's end. A new topic that is at least as long shows no trace of its re-creation in any offset.

**Fix.** The guide's first step records the topic ids, and the check compares them. It also fails if the position is beyond the partition's end.

**What remains.** If the operator did not record a topic's id, only the second rule applies. The check says so.

**Test.** `MigrationGuideTest.refusesTheCopyOfATopicThatWasRecreatedOnKafka` covers both rules, and the guide's steps for a new copy.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
