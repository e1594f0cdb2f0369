# checker-6: a scale-in stalls and fails KafkaJS transactions

**State:** fixed.
**Test:** `StableBrokerListingTest`

**Found by** the tester of recorded client histories, on `d57fd0fe`. After `scale` from 7 brokers to 3, transactions took up to 14 s, and some failed.

**Cause.** Before each transactional request, KafkaJS asks a random cached broker for its coordinator. After a refused connection it backs off without a refresh. Metadata listed all brokers.

**Fix.** If KafkaJS names topics, Metadata lists only the homes and the owners of `__consumer_offsets`. Those owners stay because `listGroups` asks each listed broker.
A request without topics still gets all brokers, for `describeCluster`. With `checker/scale-in-stalls-kafkajs-transactions.py` of the bug reports, the slowest of 863 transactions took 0.3 s.

**Cost.** A KafkaJS admin client that has looked up a topic's offsets no longer finds the other brokers for `describeConfigs`. That follows from its source, and was not run.
