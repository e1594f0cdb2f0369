# console-11 to console-17: misleading advice and faults of the page

**State:** fixed.
**Test:** `ProblemFinderTest`, `ConsolePageTest`, `MonitoringTest`

| Id | Symptom | Fix |
|---|---|---|
| 11 | With a full WAL, the problem said that producers would block later | Above 90%, and once the WAL has refused a write, it says that writes are blocked |
| 12 | A group that never committed had no row | Brokers also report groups that have a stored member |
| 13 | After its controller's death, the page named no other console | Controllers report their HTTP port, and the page keeps the links |
| 14 | A filter without a match said that no group exists | It says "No match." |
| 15 | A failed volume service led to "Start a majority of the controllers"; a failed backup showed a Java class and pointed to the brokers' logs | The advice names the volume services and the leader's log, and class names are removed |
| 16 | Sorting took the focus away, and a new page started at its end | The table restores the focus, and scrolls to the top |
| 17 | On a phone, values were cut off or out of view | Each row is a block of labeled values |
