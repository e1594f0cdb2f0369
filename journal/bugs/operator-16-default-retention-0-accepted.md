# operator-16: A default retention of 0 was accepted

Found by the independent test of the operator's tools. `log.retention.hours=0` deleted every record. Kafka refuses it.

Cause: The broker setting was validated with the topic setting's range.

Fix: A new value of 0 is refused, in settings and through the Admin API. A dynamic 0 that is already stored still loads and
applies. A settings file with 0 must be changed before an upgrade.

Tests: `TopicDefaultSettingsTest.refusesAZeroOrEmptyRetention` and
`StaleAdminRequestTest.refusesAClusterDefaultRetentionOfZero`.
