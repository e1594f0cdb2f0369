# The scripts of the bugs of 0.4.0, on the merged fixes

One run at `3dab858a`, five scripts at a time on 20 cores, beside a full CI run. It had the groups `forwarding`, `links`, `operations`, `storage` and `leads`, with routing-1 and reading-4.
The other eight scripts of `limits` need idle cores; their bugs' files have their runs. The two of `speed` (machines-4, saturation-8) were not run.

| Result | Scripts |
|---|---|
| The promise held | 78 of 82 |
| The bug showed | newcomer-3 and linking-5, which are open |
| Inconclusive | unlisted-1, because the fix refuses its writes; specs-3, because this run lacked its Kafka 2.8 |

reading-3's script holds without an acknowledged write, so it shows little. The scripts were not run on the code before the fixes again, apart from single ones.
