# history-3: Jobs deleted records under replaced settings

Found by the independent test of the history. During an object store outage, one topic got `retention.ms=-1` and another
`cleanup.policy=delete`. The jobs that had started before then still removed their records.

Cause: A job carried the policy of its plan, and nothing compared it with the current one.

Fix: `FinishJob` names the policies under which its result removes records, and the leader refuses it if a current policy
keeps more. Comparing values instead of versions lets a long job survive an election or an unrelated change.

Cost: a refused job runs again, for its whole shard. Results of brokers of the previous release are not checked.

Tests: `PolicyChangeTest` and `CommandAdmissionTest.refusesAJobResultIfAnUnappliedChangeKeepsMoreRecords`.
