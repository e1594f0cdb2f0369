# operator-20: topic defaults refused units and upper case

**Found by** the independent test of the operator's tools: `log.retention.ms=30d` and `log.cleanup.policy=COMPACT` ended with exit code 2.

**Cause.** These settings went to Kafka's parser as they were written.

**Fix.** They are first converted to Kafka's spelling. Values that were accepted before keep their text, so brokers of both releases agree on them.

**Test.** `TopicDefaultSettingsTest.acceptsUnitsAndAnyLetterCase`, which fails without the fix.
