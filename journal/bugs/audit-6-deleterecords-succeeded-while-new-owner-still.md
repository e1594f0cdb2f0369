# audit-6: DeleteRecords succeeded while the new owner still served the records

**Found by** the independent test with recorded clients. The partition moved during the request, and its new owner was cut off from the controller.

**Cause.** The handler waited only for its own broker's view, and answered at its deadline even without that.

**Fix.** After the command, it reads the log start offset from the active partition. A former owner answers `NOT_LEADER_OR_FOLLOWER`, and an owner without the view `REQUEST_TIMED_OUT`.

**The script** could not tell after the refusal. It now repeats the request at the new owner, as a client does, and checks any success as before.

**Test.** `StaleAdminRequestTest.confirmsDeleteRecordsOnlyAtAnOwnerThatHasAppliedIt`.
