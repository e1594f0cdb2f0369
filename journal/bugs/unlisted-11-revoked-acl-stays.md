# unlisted-11: an ACL that the source has revoked stays, and opens topics that are not linked

**State:** fixed.
**Test:** `CopiedAccessRulesTest`, `SynchronizationTest.aclsOpenOnlyLinkedTopicsAndEndWithTheSourcesEvenInAPause`

**Found by:** The review of the project's own files, which already admitted it.

**Trigger.** Read on `*` for 5 s let a user read a topic that exists only here, without end.

**Cause.** The link only added ACLs, and copied wildcards as they were.

**Fix.** It stores a hash of each copied ACL, and removes those that the source lacks, also during a pause. Wildcards and prefixes become one ACL for each linked topic. It omits those that allow changes of the cluster. An ACL that the source revoked before the upgrade from 0.4.0 has no hash, and stays.

**Script.** `linking/revoked-acl.py` of the bug reports held in 3 of 3 runs.
