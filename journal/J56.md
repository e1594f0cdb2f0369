# J56: `COPIED_HISTORY` trusted the broker's counter

**Found by** the independent review of the tests. Scheduled maintenance once coincided with the measured move, so the test
subtracted the broker's count of maintenance reads. A copy by such a job would have passed.

**Fix.** No broker counter is used. A move above the limit is repeated, up to three moves in all: a copy recurs, and a
scheduled job does not. The limit is the lower of a quarter of the stored bytes and 2 MiB plus 2% of them. Moves received
0.8 MB with 17 MB stored, and 0.6 MB with 78 MB. The idle rate, measured at the interfaces, is still subtracted.
A copy that only some moves make would pass.

**Tests.** `RunChecksTest.detectsMoveThatTransfersTheRecords` and `detectsMoveThatCopiesAFifthOfALongHistory`.

**Review.** The independent review found this weaker than both earlier checks, because a copy in only the first move passes. J56 stays open.
