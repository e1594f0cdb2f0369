# coordinators-12: one clock that is ahead deleted all records and offsets

**Found by** the independent test of the coordinators.

**Symptom.** The machine with the leader and one of two brokers was 8 days ahead. While the other broker was down for 30 s,
every record and committed offset was deleted.

**Cause.** Only the leader and the hosts of running brokers voted, and one vote sufficed.

**Fix.** Every controller reports its clock, as brokers do. One host alone gives no time for expiry while another configured
controller or registered broker is known. After a failed broker's registration is removed, the nodes'
[references](coordinators-3-one-clock-behind-expired-new-data.md) still limit the lower bound. Keeping that broker registered instead would have stopped retention
for good in a cluster that has really shrunk to one machine.

**Cost.** Each controller has a client connection to every controller, and sends one query in 2 s. With a single controller on the
last broker's host, expiry pauses for 5 minutes.

**Limit.** If that last host then restarts all its nodes, it is a cluster of one machine and follows its clock.

**Tests.** `ClockAgreementTest`: `countsTheClocksOfFollowersAndEachHostOnce`, `doesNotTrustTheLastOfSeveralHosts` and
`servesButExpiresNothingIfOneOfSeveralHostsStartsAlone`.
