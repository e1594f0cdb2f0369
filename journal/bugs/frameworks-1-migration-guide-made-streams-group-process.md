# frameworks-1: the migration guide made a streams group process its input again

**Found by** the independent test of frameworks. An exactly-once application with `group.protocol=streams` counted every record twice.

**Cause.** MirrorMaker 4.4 lists only consumer groups. `add-missing-offsets` then set all positions of the group to the start.

**Fix.** The guide first switches such an application to the classic protocol on Kafka, which keeps its positions. `add-missing-offsets`
refuses any group that Kafka does not list as a consumer group. Setting the positions to the end instead would skip records of a topic that has already been switched.

**Test.** `findings/frameworks/migration-streams-group.py`. It takes several minutes and downloads MirrorMaker, so CI does not run it.
