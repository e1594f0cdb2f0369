# reports-7: 37,412 ACLs filled the store, which then refused DENY ACLs

**State:** fixed, with an open remainder.
**Test:** `AclStorageTest`, `LargeChangesTest.storesADenialBesideTheMostAclsAndDeletesAllInOneRequest`

ACLs shared 4 MiB with credentials, quotas and configs. They now have [a table of their own](../decisions/acl-table.md), and DENY ACLs and changed
passwords have reserved space at every feature level. A cluster that 0.3.0 has already filled gets that space at `finish-upgrade`.

**Remainder.** DENY ACLs are refused beyond 40 MiB of ACLs, of which grants can take 32. `AclStorageTest.acceptsMoreDenialsThanOneMessageHolds` is an expected failure.

**Proof that a limit remains.** Every broker decides from its memory. Any subset of n principals can be denied, so exact decisions need n bits in any format, and some further denial does not fit.
It must then be refused, or deny others too. Sending the ACLs in several messages would only move the limit to the brokers' heap, where it ends processes instead of refusing a request.
The refusal is explicit, and deleting a grant or a user, or changing a password, still works.
