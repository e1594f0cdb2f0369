# guards-14: a warm-up port changed the real broker's log levels

**Found by** the independent test of limits. A local client without credentials set `kafka.authorizer.logger=OFF` on a port of a
scratch broker, and the real broker logged no denial afterwards.

**Cause.** The scratch brokers served every API without authentication, and share the JVM with the real broker.

**Fix.** They require SASL PLAIN with a random password that only this process knows. Serving fewer APIs would have left their memory
and CPU time open to any local process.

**Cost.** Two more requests on each connection of the warm-up.

**Test.** `WarmUpTest.closesAConnectionThatSendsARequestWithoutAuthenticating`. The finder's script, `warm-up-port-changes-log-levels.py`,
cannot decide if the port does not answer. Its replacement, `warm-up-port-requires-authentication.py`, goes on in that case and
checks that the real broker logs the denial.

The independent check found that the first replacement also passed if no request reached the port. Its corrected version is in `findings/listener`.
