# J57: CI could skip or slow down the fault test

**Found by** the independent review of the tests. Below four cores, the aged run was skipped and the rate was quartered.
Without user namespaces, the test was skipped in CI too.

**Fix.** `FaultRunnerTest` always uses the full rate. Without four cores or user namespaces it fails in CI, and is skipped
elsewhere. `./tidelog test` prints each skipped test with its reason.
