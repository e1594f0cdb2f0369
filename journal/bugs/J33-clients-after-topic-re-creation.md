# J33: clients after a topic's re-creation

**State:** open. See the proof below.
**Expected-to-fail test:** `DefaultGoProducerTest.acknowledgesFranzGoInARecreatedTopic`, with a model of the client

**Found by** the runs of other clients (franz-go), and by reading the fault test's settings (librdkafka).

**franz-go: no safe response helps.** Version 1.22.5 refuses a re-created topic on purpose, as its README says. Its `mergeTopicPartitions` keeps the first topic id
until the application calls `PurgeTopicsFromClient`. Only the old id, or none, would avoid that. Its consumers would then keep their old offsets and skip records of the new topic.
`findings/limits/default_go_producers.py --recreate` shows it. CI cannot install franz-go, so `DefaultGoProducerTest` sends its request, and is expected to fail.

**librdkafka: not reproduced.** `findings/matrix/recreated-topic.py` moves a topic three times, deletes it, and creates it again after 0, 5 or 40 s.
With default refresh settings, the producers and group consumers of 2.14.1 resumed within 0.6 s in all eight cases. The measurement starts 1 s after the creation.
