# J60: checks outside CI

**Found by** reading the documents. CI now checks seven of the eight models, and upgrades a cluster of `8f42828f` node by node
under load if its clone has that commit. [Verification](../../docs/internals/verification.md#not-tested) lists what remains untested.
