# libraries-2: `check-copy` succeeded with 100 of 200 records copied

**Found by** the independent check of the migration guide.

**Cause.** Its `read_committed` read ended at an open transaction.

**Fix.** It fails while a partition has one. The scripts therefore also provide `kafka-transactions.sh`.

**Test.** `findings/libraries/check-copy-open-transaction`, outside CI, because it downloads MirrorMaker.
