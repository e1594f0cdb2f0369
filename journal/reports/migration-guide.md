# Following the migration guide

**Problem.** The guide had been tried only with topic settings that Tidelog accepts. It was followed again with MirrorMaker 4.4,
from a Kafka with `log.retention.hours=720` and seven topics with different settings.

| Observation | Cause | Change |
|---|---|---|
| A topic of five partitions was mirrored with one | Tidelog refused its `max.message.bytes` of 100 MiB, and MirrorMaker's producer then created it automatically | Any value is accepted. Produce already refused a batch that the WAL cannot store, and named the limit |
| A topic was not created | `remote.log.copy.disable=true` was refused | It is accepted without effect, as `remote.storage.enable=false` already was |
| Topics had Tidelog's retention instead of 30 days | MirrorMaker ignores `use.defaults.from` without the prefix of a flow | The guide has the prefix |

The other option was to keep both refusals and to exclude the settings in the guide. An excluded `max.message.bytes` would leave the
topic at 1 MiB, and refuse its large records. With these changes, all seven topics had the same partitions, keys, values and
timestamps on both sides, and the group's lag was 1 on each partition.
