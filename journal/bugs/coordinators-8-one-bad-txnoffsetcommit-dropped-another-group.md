# coordinators-8: one bad TxnOffsetCommit dropped another group's commit

**Found by** the independent test of the coordinators. After a TxnOffsetCommit whose group id was 11,000 bytes of invalid UTF-8,
another group committed offset 20, and had 10 after a move.

**Cause.** Each invalid byte is decoded to U+FFFD, so the id needs 33,000 bytes, above a string's limit. Kafka's runtime opens a
transactional batch before it serializes the key, and leaves the batch open when that throws. The next plain commit joined it, and was aborted with it.

**Fix.** The parser measures every string, and `StoredStrings` answers `INVALID_REQUEST` to each API that stores strings: joins, commits,
InitProducerId, ACLs, configs, quotas and users. It also leaves room for the suffix of a member id in a client id or instance id.
Reads and deletions are not checked, so that such a stored name can still be removed. Shorter invalid UTF-8 keeps working, since Latin-1 group ids exist.

**Test.** `StoredStringsTest`.
