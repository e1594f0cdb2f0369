# owners-3: during an upgrade, an identical retry was taken for a restart of the sequences

**State:** fixed.
**Test:** `FirstChecksumTest.ignoresTheFieldThatThePreviousReleaseKeepsInANewEpoch`

The remaining case needed a running broker of 0.2.0, which can no longer join.

## Up to 0.3.0

**Found by** the independent test of the fix for [clients-1](clients-1-new-records-acknowledged-old-duplicates.md). A producer named `kgo` began an epoch on a broker of
`8f42828f`. After the partition had moved back to an upgraded broker, a retry of that batch got `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** The previous release keeps the coordinator epoch field in a new producer epoch, so the retry was compared with the
former epoch's checksum. A former epoch's first stored sequence, which shares the field, was misread in the same way.

**Fix.** Five bits of the field hold the producer epoch modulo 30, plus 1. With another tag, the checksum counts as unknown.

**Cost.** The checksum has 26 bits instead of 31, so one restart in 67 million passes for a retry.

**What remains.** The tag matches if the producer advances by an exact multiple of 30 epochs on older brokers. DescribeProducers
on a broker of `8f42828f` reports the field unchanged, so it shows a coordinator epoch below -1 instead of -1. A fix for that
needs another location for the checksum, and the entry has no free bits; it was not tried.

**Test.** `FirstChecksumTest.ignoresTheFieldThatThePreviousReleaseKeepsInANewEpoch`.

`FirstChecksumTest.storesACoordinatorEpochThatThePreviousReleaseCanReport` shows a remaining case, and is expected to fail.
