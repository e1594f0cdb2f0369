# promotion-3: an upgraded link keeps a wildcard ACL that the source revokes

**State:** fixed.
**Test:** `SynchronizationTest.onlyALinkOfTheFormerReleaseRemovesTheWildcardsThatItHasCopied`, `CopiedAccessRulesTest.anAclOfTheFormerReleaseIsRemovedWithoutAStoredHash`

**Found by:** A new tester of the fixes to links.

**Trigger.** Release 0.4.0 has copied Read on `*`. After the upgrade and the revocation, the user still read every topic.

**Cause.** The fix of `unlisted-11` removed only ACLs whose hashes it had stored.

**Fix.** A new link gets its entry of hashes before its creation. The first pass of a link without one replaces the source's wildcards and prefixes here, also for its promoted topics, and removes those that allow changes of the cluster.

**Script.** The tester's script held in its one rerun.
