# unlisted-2: a promotion misses a source producer that is silent for 4 s

**State:** open if the link may not change the source's topics, and for tiny batches. Otherwise fixed.
**Test:** `PromotionTest.aProducerThatIsSilentDuringTheAttemptStrandsNothing`, and `MigrationTest` on Apache Kafka. `aSilentProducerStrandsNothingIfTheLinkCannotChangeTheSource` is an expected failure

**Found by:** The review of the project's own files, which already admitted it.

**Effect.** The source acknowledged its later records, which stayed there and raised the alert.

**Why no observation fixes it.** A producer that has stopped and one that writes a moment after the promotion send the same requests until then.
Kafka has no request that lists connections, and a producer may even start later.

**Fix.** After the promotion, the command sets `max.message.bytes=78` on the source's topics (`SourceFence`). The producer gets `MESSAGE_TOO_LARGE`.

| Option | Verdict |
|---|---|
| DescribeProducers | It omits producers without idempotence, and lists stopped ones for a day |
| Wait for twice the longest gap between direct writes | It finds only periodic producers, and delays every promotion of a quiet topic |
| A `DENY` ACL | It needs an authorizer, and does not stop a super user |
| The fence inside the drain | It leaves no gap. But a cancelled attempt or a dead manager would leave the source refusing the relayed writes |
| A limit of 0 | The limit also applies to markers, so a late transaction could never end. Not run |
| A periodic step that sets it | It would change the source of an old promotion after an upgrade, and override an operator |
| **A limit of a marker's size, after the promotion and in each repetition of the command** | Chosen. Nothing has to undo it |

**Remainder.** A write between the last reading of the ends and the fence, a batch with at most 10 bytes of key and value, and any write if the link lacks AlterConfigs. Each raises the alert.

**Cost.** A promotion now changes the source. A rehearsal must use `--force`. Another link to those topics keeps its earlier limit, or the default, and lists the omission
([rebalancing-2](rebalancing-2-second-link-copied-the-fence.md)). A forgotten producer with `acks=0` now loses its records without an alert, whereas the source used to keep them (rebalancing-3).
