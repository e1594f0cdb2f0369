# operator-10: a broker's new volume waited for the volume service that was down

The independent test of the operator's tools found this. It is [fleet-5](fleet-5-brokers-got-no-wal-while-one.md), which has the symptom, the cause, the fix and the tests.
