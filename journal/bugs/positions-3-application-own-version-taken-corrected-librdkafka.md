# positions-3: an application's own version was taken for that of a corrected librdkafka

**Found by** the independent check of the fixes of [acceptance-1](acceptance-1-librdkafka-consumer-ignores-committed-offset.md), [acceptance-4](acceptance-4-kip-848-consumer-failed-permanently-if.md) and [acceptance-5](acceptance-5-librdkafka-admin-client-crashes-when-lists.md). An admin client of 2.14.1 with `client.software.version=3.1.0` crashed.

**Cause.** The exemption of 2.17 and later read any client's version as the library's.

**Fix.** A plain version counts only with the name of librdkafka or of one of Confluent's wrappers.

**Tests.** `OffsetFetchErrorTest` and `findings/positions/admin_crashes_with_own_version.py`.
