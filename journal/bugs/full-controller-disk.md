# A controller did not recover from a full disk without help

**Found by** comparing the documents. The guarantees say that every node resumes without help, and the fault test restarted such a controller.

**Cause.** Ratis stops permanently after a failed write, and the controller then halted its process.

**Fix.** `RestartingController` closes the node, waits until 16 MiB can be written, and starts a new node in the same process. That node loads
the directory and passes the recovery gate like any restart, so no new state of Raft is possible. If closing takes 30 s, or the start fails on a writable
disk, the process exits with 1. The fault test no longer restarts the controller, and reports a restart that no full disk preceded.

**A second cause.** About one run in 30 of the test with three controllers ended with that exit. If Ratis cannot start a segment, it closes
its log. Closing the server then waited for the thread that applies entries to reach the commit index, and that thread threw on the closed log and
spun forever. A thread dump showed it. `RatisInternals.stopApplyingEntries` now ends the thread first; `RatisInternalsTest` reproduces the order.

**Cost.** A controller whose disk refuses writes stays up and not ready, without its own metrics, instead of exiting.

**A new process** exited if it could not start on a full disk. If its start fails with less than 16 MiB free, it now waits in the same way
(`FullControllerDiskTest.waitsForSpaceIfItStartsOnAFullDisk`). Any other failure, such as a missing permission, still ends it at once.

**Test.** `FullControllerDiskTest` fills the disks of one and of three controllers, twice. The fault test's short faults rarely exhaust the
space that Ratis preallocates, unless an election overlaps them. This run had six restarts and no violation:
`tidelog fault-test --seed 7 --faults 60 --rate 100 --set controller.snapshot.interval.entries=16 --types 'full disk controller|^pause controller'`.
