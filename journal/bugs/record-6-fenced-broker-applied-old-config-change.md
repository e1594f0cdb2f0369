# record-6: A fenced broker applied an old config change

Found by the independent test of the whole system under load. A broker that was cut off from the controllers held a request
for `retention.ms=1000`. The client repeated it elsewhere and then set 7 days. After the cut, the old command took effect,
and 100 of 100 later records were deleted.

Cause: `ControllerAccess` kept a command until its deadline, whatever happened to the connection or the registration, and the
controller applied it unconditionally, also a second time.

Fix: `ChangeSubmitter` reads the leader's state, checks the connection and the epoch at the request's arrival, and submits
with a `Precondition`. `CommandAdmission` checks it before the append, after the unapplied commands for the same resources.
[Administrative changes](../../docs/reference/administrative-changes.md) has the protocol.

Refusing every version of an earlier term was considered and rejected: a repetition of an applied command would conflict with
itself, and a recomputed DeleteTopics could delete a re-created topic. So every controller tracks changed resources and
recent results, outside its snapshots. A leader that cannot tell reports an unknown outcome.

Cost: one controller query for each change, which concurrent requests share. Validation errors such as `TOPIC_ALREADY_EXISTS`
need a leader. A request whose client disconnects may be dropped. Commands have one appended component, which the previous
release ignores, so the check holds only once the leader and the submitting broker are upgraded.

Tests: `StaleAdminRequestTest` and `CommandAdmissionTest`.
