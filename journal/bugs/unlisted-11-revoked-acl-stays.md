# unlisted-11: an ACL that the source has revoked stays, and opens topics that are not linked

**State:** fixed.
**Test:** `CopiedAccessRulesTest`, `SynchronizationTest.aclsOpenOnlyLinkedTopicsAndEndWithTheSourcesEvenInAPause`

**Found by:** The review of the project's own files, which already admitted it.

**Trigger.** Read on `*` for 5 s let a user read a topic that exists only here, without end.

**Cause.** The link only added ACLs, and copied wildcards as they were.

**Fix.** It stores a hash of each copied ACL, and removes those that the source lacks, also during a pause. Wildcards and prefixes become one ACL for each linked topic. It omits those that allow changes of the cluster. Wildcards and revoked ACLs that release 0.4.0 has copied have no hash, and stay.

**Script.** `linking/revoked-acl.py` of the bug reports held in 1 of 1 runs.
