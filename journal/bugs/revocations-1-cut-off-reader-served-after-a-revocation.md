# revocations-1: a cut-off reader served a user after the revocation was confirmed

**State:** fixed.
**Test:** `ViewVersionsTest`, `ControllerSessionTest.reportsAReadersViewCheckUntilItExpires`

**Found by** the independent test of the fix of [J44](J44-deleted-user-kept-open-connections-five.md). A reader reached the brokers but no controller.
For up to 229 ms after a user's deletion was confirmed, that user fetched, produced and deleted a topic through it.

**Cause.** The leader does not wait for such a reader, because the reader compares its view with a broker's. But it relies on one comparison for 500 ms.
A fenced broker relies on a fence read for as long, and may confirm a reader's view meanwhile.

| Option | Verdict |
|---|---|
| Compare after each request's arrival | Several callers of `FenceCheck` cannot wait, and would always refuse |
| Delay every confirmation by 500 ms | A script that creates ACLs singly would take 500 ms for each, also without readers |
| Delay it if the leader knows a silent reader | The leader of a later term does not know that reader |
| The brokers report the comparisons | Chosen |

**Fix.** A broker's poll says whether a reader has compared views within 500 ms. The leader counts the version of such a poll only 500 ms later.
The broker records the comparison before it reads its view, and builds the poll after it has applied the view, so a comparison either sees the change or is reported.
The leader also waits 500 ms longer for a silent node and after an election, and for 1 s after a WAL's end is committed.

**Cost.** One appended component of the poll, and those delays of a confirmation.
