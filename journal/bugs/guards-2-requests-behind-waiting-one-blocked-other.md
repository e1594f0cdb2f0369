# guards-2 (core-3): requests behind a waiting one blocked other clients

**Found by** the independent tests of limits and of the data path. Two connections each sent a waiting JoinGroup and a Produce of 90 MiB behind
it, or 80 sent a large Fetch behind a waiting one. No other client's request above 16 KiB was read until that wait ended.

**Cause.** A connection read its next request whole although it could not start it, and kept the request memory and the only overcommit.

**Fix.** A request takes shared memory only when it can make progress.

- `Connection` decides after six bytes whether the request could start. If not, it stops reading, without polling for memory.
  A request that already has a grant is read to its end.
- The grant and the overcommit end when the request starts, even if the buffer has bytes of the next one.
- A connection that holds scarce request memory and reads no response for 3 s is closed.
- No overcommit begins while started requests alone fill the limit. A waiting request used to keep the overcommit, and only that had
  bounded the requests that wait for a full WAL.

**Cost.** A connection no longer reads its next request while a worker validates the last one, or while that waits for the log. Only the
kernel's buffer fills meanwhile. The effect on throughput was not measured.

**Test.** `ConnectionMemoryTest`. The finder's script, `pipelined-request-blocks-producers.py`, times out while it sends the request that the
broker no longer reads. Its replacement, `pipelined-request-stays-unread.py`, sends as much as the broker accepts and then makes the same check.

The independent check found that the first replacement waited 60 s before its probe. Its corrected version is in `findings/listener`.
