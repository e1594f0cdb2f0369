# Record encoding and upgrades

## Problem

Format version 1 wrote a record as its components in order, and tagged a variant with a hash of its class name. No
record could gain a field, and a rename broke stored data. The fence, the controllers' mirror and the index all needed
new fields at once, and existing clusters had to open whole.

## The encoding

| Option | Outcome |
|---|---|
| Classes generated by `protoc` or by Kafka's message generator | Not built. The state machines match on sealed records, so each of about 80 stored types would need a second declaration and a conversion |
| Version 1 with a length before each record | Not built. It would be smaller, but remain a private format with its own varints, and a length needs a second pass or a copy |
| Protocol Buffers' wire format, with the records as the schema | Chosen. Nested values are groups, which need no length, so one pass writes a message |

| Value | Version 1 | Version 2 |
|---|---|---|
| A volume write request, without its data | 50 bytes | 55 bytes |
| Heap allocated to encode and decode that request | 744 bytes | 1,129 bytes |
| A partition with one tail | 20 bytes | 36 bytes |

The WAL's path pays once per group commit. The controller's snapshots and full updates pay per partition: 0.8 MB becomes
1.4 MB for 40,000. CPU time was not measured.

An attachment used to be encoded by its size alone. A reader that skipped an unknown one would have read the wrong bytes
for the next, so the encoding now has the position too.

## Reading version 1

Decoding version 1 into today's records by reflection would have tied it to declarations that keep changing.
`Version1Migration` instead rewrites bytes to bytes, from a frozen listing. Partition state is nested as opaque bytes
without a version, so the two encodings must be distinguishable by themselves: every version 2 value starts with 0x0B,
and no version 1 value can.

Bytes are not the whole migration. Where an absent component has a meaning, such as an index root without its end
offset, the code that uses the component handles it.

The first fixture of a real cluster would have begun to fail after 25 days, when its transactional ids expired: the
setting was an `int` of milliseconds. The first version of its test also waited for all staged objects to be merged,
which did not happen within 90 s in so small a cluster; it now waits only for the uploads.

## Rolling upgrades

| Option | Outcome |
|---|---|
| Activate new commands as soon as all nodes report support | Rejected: the last restart would silently end the possibility of a rollback |
| Store each broker's level in its registration, and let the state machine check an activation | Not built. It cannot cover the controllers, which do not register |
| An operator's command asks every node, then writes the level as a replicated entry | Chosen. An old node that starts between the check and the write stops when it reads the entry, before any command that needs it |

There is no second release to test with. `MixedVersionTest` compiles one from four patched source files, in which every
record has an unknown field.
