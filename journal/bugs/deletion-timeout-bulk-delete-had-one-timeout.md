# deletion-timeout: a DELETE of 1,000 keys had the timeout of one small request

**State:** fixed.

**Test:** `S3ServerVariantsTest.deletesManyKeysFromAServerThatIsSlowForEachKey`, and `CephContractTest.listsSeveralPagesInKeyOrder` on a slow machine.

**Found by** CI: the second test failed with `DELETE keyCount=1000 failed: Client execution did not complete before the specified timeout`.

**Cause.** A server does a durable write for each key. An idle local Ceph needs 2.5 s for 1,000, a quarter of `object.timeout.ms`.
On a store four times slower, every deletion job with a backlog failed, although the store made progress.

**Fix.** `SdkRequestClient` sends 32 keys in a request. A longer deadline would not do: a server may send nothing until the last key, so the
socket's timeout would have to grow too, and a server that hangs would hold the thread that long.

Ceph's OSDs and gateway ran on three cores, and were stopped with signals for a part of every 100 ms. One run each:

| Share of time that Ceph ran | LIST of 1,000 keys | DELETE before | DELETE now |
|---|---|---|---|
| 100% | 0.1 s | 2.5 s | 4.3 s |
| 20% | 0.1 to 0.2 s | Failed, 506 keys left | 18.6 s |
| 5% | 0.6 to 1 s | Failed, 849 keys left | 98 s |

**Other bulk calls.** A listing has a deadline for each page, and the table shows its margin. Versions are deleted in the same batches.
A transfer's deadline grows with its size. The removal of an RBD image has no deadline for the whole.

**Cost.** 32 requests for 1,000 keys instead of one: 6 s at a latency of 200 ms.
