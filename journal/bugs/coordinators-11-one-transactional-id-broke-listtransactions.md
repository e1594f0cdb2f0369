# coordinators-11 (guards-17): one transactional id broke ListTransactions

**Found by** the independent tests of the coordinators and of the guards. After InitProducerId with 11,000 bytes of invalid UTF-8,
every unfiltered listing failed.

**Cause** and the refusal are those of [coordinators-8](coordinators-8-one-bad-txnoffsetcommit-dropped-another-group.md). Ids that are already stored cannot be encoded in any
response, so ListTransactions and the listing of group configs omit them.

**Test.** `StoredStringsTest` covers the refusal. The omission has no test of its own, because only an earlier release can store such an id.
