# guards-16: lag scrapes blocked the console and `/metrics/problems`

**Found by** the independent test of the input guards, with 20,000 groups that had one offset each in a topic of 40,000 partitions.

**Cause.** `OffsetSampler` built a row for each group and each partition of its topics, twice per scrape. The waiting scrapes took all
eight threads of the console. A sample's age counted from its start, so one that took 2 s was never reused.

**Fix.** `TopicLagCalculator` sums a topic once, and corrects the sum by each committed offset. `/metrics/lag` and `/metrics/problems`
have their own threads. A sample's age counts from its end.

**Cost.** Up to 16 more threads in a controller while scrapes wait.

**Test.** `OffsetSamplerTest`, `ConsoleApiTest.blockedLagScrapesDelayNeitherTheProblemsNorThePage`, and
`findings/guards/lag-scrapes-block-console.py`.
