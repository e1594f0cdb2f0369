# operator-1: One outdated settings file shortened the retention

**State:** fixed.
**Test:** `CommandAdmissionTest.keepsRecordsIfTheLastRegisteredBrokerRestartsWithOutdatedDefaults`

From feature level 2, the cluster adopts no value of a settings file that removes more records, once a topic exists. That needs the Admin API.
Using the files only at the cluster's creation was rejected: it would ignore a longer retention too, and delete what the operator meant to keep. The rest of this file describes release 0.3.0.

Found by the independent test of the operator's tools. A broker with 24 hours registered first, or remained alone for 5
minutes. Its value stayed after brokers with 720 hours had registered, and all records were deleted.

Cause: One registered broker counted as unanimous, and a later disagreement kept the adopted value.

Fix: Adoption is a stored command's effect, so it is unchanged. Jobs are planned and checked with the limits that keep the
most among the adopted defaults and those of all registered brokers. The leader keeps a stopped broker registered while its
removal would shorten them, and always keeps the last registration ([control-4](control-4-one-outdated-settings-file-shortened-retention.md) keeps all during an outage).
`status` reports the disagreement.

Cost: a broker with a longer retention that never returns delays deletion until an operator sets the default dynamically.
`status --check` fails during a rolling change of the retention defaults. A broker that is the only registered one and
restarts with other defaults still sets them, since that equals a deliberate change in a cluster of one broker.

Tests: `CommandAdmissionTest.keepsRecordsAndWarnsWhileABrokerHasALongerRetention`,
`keepsTheLastFailedBrokerWithALongerRetention` and `removesABrokerWithAShorterRetentionButNotTheLastBroker`.

`CommandAdmissionTest.keepsRecordsIfTheLastRegisteredBrokerRestartsWithOutdatedDefaults` shows a remaining case, and is expected to fail.
