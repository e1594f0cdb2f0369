# followup-1: a long software version blocked a broker's handler threads

**Found by** the independent check of the fix of [levels-2](levels-2-admin-client-set-only-software-version.md). The fix of [acceptance-5](acceptance-5-librdkafka-admin-client-crashes-when-lists.md) caused it.
Two clients with a name and a version of 32,000 characters left another tenant's commits without a response for 30 s.

**Cause.** The pattern for librdkafka's version takes quadratic time, and ran once for each group of an OffsetFetch.

**Fix.** `ClientState` keeps the first 256 characters of each text, which also bounds every other check of a client's library. The pattern runs once for each request.

**Tests.** `ClientProfileTest.truncatesALongSoftwareNameAndVersion` and `findings/followup/long_software_version.py`.
