# audit-5: librdkafka's `close()` commits records that it never delivered

**State:** client defect.
**Expected-to-fail test:** `findings/audit/close_commits_undelivered_records.py`

**Found by** the independent test with recorded clients. A default consumer of 2.14 polled 10 of 100 transactional records and closed, and its successor got none
of the others. Kafka 4.4 gave the same result.

**Cause**, inferred from the behavior. While the client discards its prefetched records, it stores the offsets of the markers among them, and then commits.

**Open, with a proof.** A consumer that polls all 100 records and closes sends the same Fetch, OffsetCommit and LeaveGroup requests. A broker cannot refuse one commit without the other.

**Expected failure.** `findings/audit/close_commits_undelivered_records.py`.
