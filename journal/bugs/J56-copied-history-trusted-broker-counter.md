# J56: `COPIED_HISTORY` trusted the broker's counter

**Found by** the independent review of the tests. Scheduled maintenance once coincided with the measured move, so the test
subtracted the broker's count of maintenance reads. A copy by such a job would have passed.

**Fix.** A run must pass both checks. The idle rate, measured at the interfaces, is subtracted in both, as in `8f42828f`.

| Moves | Maintenance reads | Limit |
|---|---|---|
| Each, as in `8f42828f` | Subtracted | A quarter of the stored bytes |
| One of up to three: a copy recurs, and a scheduled job does not | Counted | The lower of that quarter and 2 MiB plus 2% |

Moves received 0.8 MB with 17 MB stored, and 0.6 MB with 78 MB. A copy still passes if a maintenance job makes it in only some moves:
its traffic is that of a scheduled job.

**Failed attempt.** The second check alone passed a copy in only the first move, so the review found it weaker.

**Tests.** `RunChecksTest.detectsCopyInOnlyTheFirstMove`, `acceptsMaintenanceReadsOnlyIfTheyDoNotRecurWithTheNextMove`,
`detectsMoveThatTransfersTheRecords` and `detectsMoveThatCopiesAFifthOfALongHistory`.
