# admin-2: A broker computed changes from its stale view

Found by the independent test of administration. After a cut of 2 s, AlterConfigs left a short retention in place, APPEND
restored `delete`, and DeleteTopics succeeded while a re-created topic stayed.

Cause: The handlers derived removed keys, list values and topic ids from the local view.

Fix: They compute from the leader's state and submit with its version, as [record-6](record-6-fenced-broker-applied-old-config-change.md) describes, at the same
cost.

Tests: `StaleAdminRequestTest.*ThatTheLocalViewLacks`.

**Replaced script.** Since [control-2](control-2-timed-out-config-change-still-undid.md), a request that waits over a second while its resource changes gets `NOT_CONTROLLER`, at which
`stale_view_changes.py` ends with 2. `findings/admin/stale_view_changes_with_retry.py` repeats it once and keeps every check. It shows the bug at `8f42828f`.
The independent check found it as strict about wrong results, but no change in it succeeds at a stale view any more.
Only `StaleAdminRequestTest` covers that case.
