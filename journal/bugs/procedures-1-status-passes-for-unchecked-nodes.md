# procedures-1, procedures-2: a remote `status --check` passed for nodes that it had not checked

**State:** fixed.

**Test:** `StatusCollectorTest.reportsTheControllersAndBrokersThatItCouldNotCheck`.

**Found by** the tester of the fixes to links and operations.

**Effect.** The check passed while a controller that `--controllers` omitted was down, so the next restart cost the majority.
On a machine that reached only the controllers, it passed while a full WAL blocked producers.

**Cause.** It probed only the listed controllers, and brokers that did not answer were only a warning.

**Fix.** Both are problems. The check therefore needs every controller's address, and a route to the brokers' RPC ports.
