# libraries-6: `check-copy` refused a fully copied topic

**Found by** the independent check of the migration guide.

**Cause.** By reading, its key also matched the checkpoint connector's entries.

**Fix.** It matches only those of the source connector.

**Test.** `findings/clients/migration-positions`, outside CI, because it downloads MirrorMaker.
