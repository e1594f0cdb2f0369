# The fault test's moves starved its other administrative calls

**State:** fixed. A defect of the test.
**Test:** `FaultRunnerTest.survivesOneRoundOfFaults`, with the profile `aged` on few cores

**Found by** CI on an overloaded machine: "Timed out after 135 s waiting until topic unchecked is created", before any fault.

**Wrong guesses.** `TopicExistsException` already counted as success. The brokers had room for 237,568 partitions each, so the 512 were not refused.

**Cause.** The sparse writers request about 18 moves a second without waiting for them, through the workload's one Admin client. That client has one request in flight for each broker.
Once a move takes over 55 ms, its queue grows until every call waits for nearly its whole timeout of 5 s. The call is then sent with the remainder as its request timeout, and the client disconnects.
The broker rightly drops a change whose connection has closed.

On 3 cores that also ran a build, six CreateTopics requests in a row were sent with timeouts of 6 to 84 ms, over 94 s. After the faults, the offset fetches of two groups whose coordinator was that broker stalled in the same way, as `NO_PROGRESS`.

**Fix.** The moves have their own Admin client. Their rate, the timeouts and the checks are unchanged.
