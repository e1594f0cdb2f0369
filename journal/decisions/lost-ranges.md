# Consumers at a lost range

## The problem

After `abandon-wal`, a consumer at or before the first lost offset read the range's empty batch and continued without an error,
even with `auto.offset.reset=error`. Only positions further inside were refused, because an error at the first offset sends a
consumer with `earliest` to the log start and back to the same error, forever. The broker is never told the reset policy.

## Options

The clients' behavior is from the sources of Kafka 4.4 and librdkafka. Only the last option was built.

| Option | Result |
|---|---|
| Advance the log start past the range, or report its end as the earliest offset to everyone | Deletes or hides records that survived |
| `CORRUPT_MESSAGE` once | Ignores the reset policy. An application that exits on the exception reconnects and gets it again |
| A truncation error | Clients validate their position only after a change of leader epoch |
| `OFFSET_OUT_OF_RANGE` once per connection | Java discards a prefetched error after a seek, and the next Fetch would cross silently |
| The error until the connection has rewound to the log start | Every group with `earliest` replays up to 7 days, and starts again if its connection ends meanwhile |
| The error always, and that connection's next reset leads to the end of the range | Chosen. The rewind remains for compacted topics, whose consumers may rebuild a table, and for clients with several connections |

An explicit `seekToBeginning` that discards a prefetched error looks like a reset. The first lookup after an error is therefore
answered with the start of the range, which repeats the error, and only the next with its end.
