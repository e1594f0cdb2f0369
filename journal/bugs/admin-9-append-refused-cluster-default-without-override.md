# admin-9: APPEND was refused for a cluster default without an override

Found by the independent test of administration. APPEND to `log.cleanup.policy` got `INVALID_CONFIG`.

Cause: The type was looked up among the described configs, and the cluster's resource describes only its overrides.

Fix: APPEND and SUBTRACT start from the effective topic defaults. It costs nothing.

Tests: `StaleAdminRequestTest.appendsToAClusterDefaultWithoutAnOverride`.
