# pipelines-4: Sarama before 1.46.3 lost records when it resumed after its expiry

**State:** client defect.
**Expected-to-fail test:** `SequenceRestartTest.refusesFirstReusedSequenceOfUnknownClientWithoutAKnownOffset`

**Found by** the independent test of clients and connectors. Each producer lost 1,524 to 3,844 acknowledged records without a move or fault.

**Cause.** A resumed producer's first batch gets two retriable errors, which start the defect of [pipelines-1](pipelines-1-sarama-before-1-48-lost-acknowledged.md).

**Fix and test.** Those of pipelines-1. In one run, no record was lost, but 7% of the sends of 1.38.1 and 15% of those of 1.45.2 failed with a sequence error.
They would succeed on Kafka, which accepts any sequence from an unknown producer. [That loses overtaken batches](../decisions/producer-sequences.md).
