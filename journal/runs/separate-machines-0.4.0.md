# Does a broker hold its share on a real network?

**Questions,** written before the runs. One machine cannot answer them, because loopback has no limit for each connection or packet.

1. Do six brokers on machines of their own carry the trough's share, 33 MB/s and 1,333 partitions each, with every record verified? What limits them?
2. Do 30 brokers carry 1 GB/s into 40,000 partitions?
3. Does the loss of a zone, and then of every machine's power, lose anything? One machine cannot drop unsynchronized writes.
