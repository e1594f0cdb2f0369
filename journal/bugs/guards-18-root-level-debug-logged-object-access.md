# guards-18: the root level DEBUG logged object.access.key

**Found by** the independent test of limits. After the Admin API had set `root=DEBUG`, the log had the `Authorization` header of object requests.

**Cause.** The loggers of the HTTP client and of the AWS signer inherited the root level.

**Fix.** Their packages have the level WARN of their own, and `LoggerConfigStore` refuses DEBUG and TRACE for any logger in them.

**Cost.** The Admin API cannot enable the HTTP client's wire log.

**Test.** `ListenerGuardsTest.keepsTheLoggersOfCredentialsAboveDebug`.
