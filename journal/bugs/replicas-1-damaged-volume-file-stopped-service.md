# replicas-1: one damaged volume file kept a volume service from serving

**State:** fixed.
**Test:** `VolumeServiceNodeTest.startsWithoutADamagedVolumeAndKeepsItsFiles`

A service with one damaged state file or one missing data file exited at every start, so redundancy could not return. With a truncated data
file it started, but failed every read, and after a crash of all nodes no recovery got its answer. It now moves such a volume's files to
`damaged` and answers NOT_FOUND. Extending a truncated file with zeros was rejected, because that invents contents.
