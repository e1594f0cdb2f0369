# HealthTest depended on the time of the periodic backup

**Found by** a run on a loaded machine. The console showed four problems during the object store outage, where the test expects three.

**Cause.** The test was wrong. If the controller's backup, due every 60 s, failed twice during the outage, the cluster correctly added
`MAINTENANCE_FAILING`. Whether it did depended on the duration of the preceding tests.

**Fix.** The test's cluster has a backup interval of one hour. The assertions are unchanged, and still demand the exact list of problems.
