# Lost ranges and Kafka Streams

## Problem

A lost range stops each new connection once. In a changelog, that corrupted a task at every later restoration, and an exactly-once job dropped new records
([newcomer-1](../bugs/newcomer-1-streams-drops-records-after-a-lost-range.md)). [J12](../bugs/J12-consumer-discards-prefetched-error-cross-lost.md) asks for the opposite: that no consumer crosses silently.

## Options

Only the last was built here. J12 records two earlier designs.

| Option | Assessment |
|---|---|
| An operator releases a range for all consumers | A new command. Streams loses records until someone runs it, and afterwards every crossing is silent, which widens J12 |
| No error for any consumer that arrives at a range's first offset | A replay, or a consumer that had caught up, would never learn of the loss |
| No error on compacted topics | Source topics are restored too, and other readers of compacted topics would lose the error |
| No error for the state consumers of Streams at a range's first offset | Chosen. Their only reaction is to read the same records again |

J12 stays open. Its proof is unchanged: a seek to the beginning sends the requests of an automatic reset.

## Cost

The rule depends on the suffixes `-restore-consumer` and `-global-consumer`, which Streams 4.4.0 appends to every `client.id`. Ports of Streams to other client libraries still get the error.
