# isolation-2: a start position from the previous release is rewound after the upgrade

**State:** fixed.
**Test:** None: its trigger cannot occur

**Found by** the independent check of the fix of [ledger-2](ledger-2-position-leader-epoch-0-made-consumer.md), which caused it. librdkafka started at the end of a re-created topic during a transaction,
and had the wrong epoch of [core-1](core-1-consumer-re-created-topic-skipped-records.md). After the upgrade it received 51 records instead of 1.

**Open.** The request equals that of a consumer of the deleted topic. The fix stays, because the earlier answer made such a consumer skip records.

Only a broker of 0.2.0 returned the wrong epoch, and that release can no longer join a cluster.
