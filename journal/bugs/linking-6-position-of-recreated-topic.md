# linking-6: a group gets the position of a re-created source topic

**State:** fixed.
**Test:** `PositionsTest.aPositionInARecreatedTopicIsNotCopied`

**Found by:** A tester of links, at `d57fd0fe`.

**Trigger.** After the promotion, the source re-creates the topic. A position jumped from 100 to 700.

**Cause.** Positions were matched by name.

**Fix.** Each reading of positions is followed by one of the topics' ids.

**Script.** `linking/position-of-recreated-topic.py` of the bug reports held in 3 of 3 runs.
