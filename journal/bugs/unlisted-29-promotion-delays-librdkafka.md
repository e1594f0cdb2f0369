# unlisted-29: a promotion once delayed a librdkafka write by 5.3 s

**State:** not reproduced.
**Test:** `PromotionTest.aDrainThatDoesNotEndResumesTheWrites` checks the limit of the pause. No test can show the rest, which depends on the machine's load

**Found by:** The review of the project's own files, which already admitted it.

It showed in one migration run at a load average of 130, with a pause of 3.0 s. The three other runs had 1.4 to 1.6 s. A drain may last 4 s, and the rest was spent
in the client and in Kafka. A shorter limit would keep 40,500 partitions, which took 3.5 s, from being promoted at once.

One later run promoted 8 partitions while librdkafka relayed about 100 records a second, with Kafka and Tidelog on three busy cores, at a load average of 118 on 32 cores.
The pause was 1.10 s, and the slowest of 790 writes took 1.07 s, so the client added nothing. The migration of 3,000 partitions was not repeated.
