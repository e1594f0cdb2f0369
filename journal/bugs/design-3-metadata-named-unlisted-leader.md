# design-3: Metadata named a leader that its broker list lacked

**State:** fixed.
**Test:** `MetadataOperationsTest.namesOnlyListedLeadersAfterAnotherResponseHadALaterView`

The brokers came from the request's view, and the leaders from a shared cache that another request could advance meanwhile. A response now uses the
cache only while both have the same brokers and WAL holders, and otherwise encodes its topics from its own view.
