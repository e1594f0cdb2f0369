# console-2: a volume service that failed every request was "available"

**Found by** the independent test of the console, whose banner then advised starting controllers that all ran.

**Cause.** `ServiceProbes` asked for the feature level, which the RPC server answers by itself.

**Fix.** The probe opens a volume that does not exist. Any failure other than `NOT_FOUND`, or a timeout, makes the service unavailable.
That problem is listed before the missing leader that it causes.

**Cost.** None.

**Test.** `ServiceProbesTest`.
