# operator-15: An empty log.cleanup.policy was read as delete

Found by the independent test of the operator's tools. With `log.cleanup.policy=`, which keeps everything in Kafka, records
older than 7 days were deleted.

Cause: `TopicDefaultSettings` took every empty value for unset.

Fix: An empty cleanup policy is kept. Any other empty topic default stops the broker with a message, so such lines must be
removed before an upgrade.

Tests: `TopicDefaultSettingsTest`.
