# unlisted-29: a promotion once delayed a librdkafka write by 5.3 s

**State:** open.
**Test:** none

**Found by:** The review of the project's own files, which already admitted it.

It showed in one migration run at a load average of 130, with a pause of 3.0 s. The three other runs had 1.4 to 1.6 s. A drain may last 4 s, and the rest was spent
in the client and in Kafka. A shorter limit would keep 40,500 partitions, which took 3.5 s, from being promoted at once. It was not measured again.
