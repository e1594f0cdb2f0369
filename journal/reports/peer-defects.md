# AutoMQ's defects as tests

**Problem.** AutoMQ has the same architecture, so its fixed defects are the likeliest ones here. Each row names its
commit or issue there, and the test that would fail here. A row marked * has no test of its own: a seeded simulation or
a fuzz test that checks every acknowledged record covers it.

| Reference | Defect | Test |
|---|---|---|
| f1005d217f | Sparse offsets overflow a 32-bit delta | `ColdReadTest.readsAcrossOffsetsThatExceed32Bits` |
| 05dd3216d4 | A timed-out PUT keeps sending a recycled buffer | `FlushUploadTest.failsTheStreamOfAPutThatHasEnded` |
| 0264a7b899 | Blocks are reordered within an object | `FlushUploadTest.refusesToWriteExtentsOutOfOrder` |
| bab8169a33 * | Compaction plans from inconsistent metadata | `HistorySimulationTest` |
| a458623abd | A compaction's commit moves the end offset backwards | `HistoryCommitTest.keepsTheExtentsThatWereCommittedDuringACompaction` |
| 067c3f0fe0 | A repeated commit fails | `HistoryCommitTest.acceptsEveryCommandASecondTimeAndChangesNothing` |
| ea591fd05b | Compaction of an internal topic drops keys | `KeyCompactionTest.convergesToTheLatestCommittedValuesWithASmallMap`, `compactsAnInternalTopicAndNeverExpiresIt` |
| 619138b92b | Retention uses inconsistent views | `MaintenanceTest.expiresNothingBeyondATailThatIsNotUploaded` |
| 4f23316e2f | Objects of one size match no compaction | `MaintenanceTest.accumulatesNoSmallObjects` |
| #2057, #603 | One commit exceeds the consensus log's limit | `FlushUploadTest.boundsTheCommandsOfAFlushWithManyAbortedTransactions` |
| #1670 | A large deletion exhausts the heap | `HistoryCommitTest.deletesATopicOfManyObjectsInCommandsOfBoundedSize` |
| 399ace40ee | A cache does not count the overhead of tiny entries | `ColdReadTest.countsTheOverheadOfTinyExtentsAgainstTheColdCache`. The hot cache's 16 bytes of heap per batch are not counted; the smallest batch has 68 |
| c3004a7ef2 | A recreated topic reads its predecessor's cache | `ColdReadTest.servesARecreatedTopicNothingOfItsPredecessor` |
| a96fc6707c | Timestamp lookups fail after a partition closes | `HistoryLifecycleTest.seeksByOffsetAndTimestampWithAtMostTwoIndexReads` |
| c5672b374c | A slow cold read blocks a move | `ObjectStoreFaultTest.movesAndAppendsToAPartitionWhoseColdReadGetsNoResponse` |
| d28a9c91da | A full WAL deadlocks | `ObjectStoreFaultTest.delaysProducersOnceTheWalIsFullAndLosesNothing` |
| 8cce597890 * | A snapshot does not replace all state | `ClusterStateTest`, `HistorySimulationTest` |
| 3678dc2647, c27ce6fe58, e19bebaf75 * | The WAL is trimmed past unuploaded records, or the wrong WAL is | `SimulationTest` |
| 19f3dad7a5, efd674a7f4 * | Recovery stops at the ring's end, or continues past a hole | `WalRecoveryFuzzTest`, `SimulationTest` |
| 538197a93e * | Moves deadlock on a shared thread pool | `MoveTest`. A handoff blocks no thread |
| 2e1f572a56 | A failover uses an outdated broker epoch | `FleetTransitionsTest.refusesToFenceNewerRegistration` |
| 036839c342 | An old retry is appended again | `ProduceProtocolTest.answersRetriesOfTheLastFiveBatchesWithTheirOffsetsAlsoAfterMove` |
| 8dddab000b | A later batch precedes sequence 0 | `ProduceProtocolTest.refusesLaterBatchesUntilTheRefusedFirstBatchArrives` |
| b57cbac1d0 | A waiting fetch keeps its buffers | No test. A waiting fetch has no response buffer, and unsent cold results are released after 10 s |
| c9e4ccd481 | An expired multipart upload is retried forever | Cannot occur: there are no multipart uploads |
