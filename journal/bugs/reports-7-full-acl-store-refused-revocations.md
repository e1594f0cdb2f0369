# reports-7: 37,412 ACLs filled the store, which then refused DENY ACLs

**State:** fixed.
**Test:** `AclStorageTest`, `LargeChangesTest.storesADenialBesideTheMostAclsAndDeletesAllInOneRequest`

ACLs shared 4 MiB with credentials, quotas and configs. They now have [a table of their own](../decisions/acl-table.md), and DENY ACLs and changed
passwords have reserved space at every feature level. A cluster that 0.3.0 has already filled gets that space at `finish-upgrade`.
