# admin-3: Concurrent administrative requests overwrote each other

Found by the independent test of administration. A concurrent APPEND and SUBTRACT lost one edit. Incompatible compaction
lags, the names `t.a` and `t_a`, and two equal CreatePartitions all succeeded.

Cause: Only the broker computed and validated, and the controller stored the result unconditionally.

Fix: The second command conflicts and is computed again, as [record-6](record-6-fenced-broker-applied-old-config-change.md) describes. Changes to one resource
therefore commit one at a time.

Tests: `StaleAdminRequestTest.appliesBothOfTwoConcurrentListEdits` and `refusesOneOfTwoIncompatibleConcurrentRequests`, and
`CommandAdmissionTest.refusesACommandThatConflictsWithAnUnappliedOne`.
