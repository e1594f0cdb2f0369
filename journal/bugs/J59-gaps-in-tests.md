# J59, J60: gaps in the tests

**State:** open.

These are defects of the tests and their reports, so no test of the product shows them.

| Id | Gap |
|---|---|
| J59 | CI only reports `SLOW_REQUEST_UNDER_LOAD` and `LATE_FENCING`, which a slow host can cause. Dense offsets are not checked in transactional partitions that are compacted or re-created |
| J60 | See [what is not tested](../../docs/internals/verification.md#not-tested) |
