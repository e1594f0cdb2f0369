# Where does the day at 3 GB/s lose its time?

**Questions,** written before the runs. One machine cannot carry the bytes, and cannot imitate 120 machines of which a changing tenth is slow.

1. In each phase of the day, when have 50%, 90% and all of the brokers or partitions finished, what were the brokers doing until then, and why were the last ones last?
2. What does plain TCP achieve with the same traffic on the same machines?
3. At which rate does the fleet stop keeping up, and which resource limits it?
4. Do the changes that follow from those answers shorten the tail?
