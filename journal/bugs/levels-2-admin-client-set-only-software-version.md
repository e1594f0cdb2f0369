# levels-2: an admin client that set only its software version still crashed

**Found by** the independent check of the fixes of [lifecycle-3](lifecycle-3-after-rollback-consumer-lag-disappeared.md) and [lifecycle-4](lifecycle-4-controller-previous-release-ran-led-after.md).

**Cause.** With the wrapper's default name, the application's version 3.1.0 still counted as the library's: see [positions-3](positions-3-application-own-version-taken-corrected-librdkafka.md).

**Fix.** A plain version counts only from 2.17 to 2.99. An application's own version in that range is still misread, which is a case of [acceptance-5](acceptance-5-librdkafka-admin-client-crashes-when-lists.md).

**Tests.** `OffsetFetchErrorTest` and `findings/levels/admin_crashes_with_default_name.py`.
