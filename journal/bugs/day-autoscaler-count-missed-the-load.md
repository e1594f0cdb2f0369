# The autoscaler's count fell during a rise, lagged behind a step, and stayed high in the trough

**State:** fixed.

**Test:** `AutoscalerTest.keepsTheCountWhileARisePausesBriefly`, `followsATriplingWithinSeconds`, `ignoresTheLostCapacityOfBrokersThatItWouldRemove` and `shrinksAlthoughOverAThirdOfTheBrokersHaveLostWeight`. Each fails without its fix.

**Found by** the full-size runs of the day.

| How it showed | Cause | Fix |
|---|---|---|
| Seven brokers drained and started again during the growth | One flat interval of 3 s ends the forecast, and a down delay of 10 s then follows the lower demand | The count does not fall within 15 s of a forecast |
| 4 s after a tripling within 10 s, the count was 7 instead of 9 | The demand was a mean over 10 s, and the forecast ignores such a fast rise | The demand is at least the lowest of the last four samples |
| The fleet stayed at 104 brokers for 130 s at 650 MB/s | 43 brokers had a lowered weight. Each counted as impaired, and over a third blocks every step | Only brokers that delay producers or are evacuated count. A lost weight is demand already |
| The fleet ended at 36 brokers instead of 30 | Inferred, not traced in that run's data: about 25.5 brokers of load and 10% of headroom, plus up to a fifth of lost weight, are 35 to 36. The simulated day ends at 32 or 33 for this reason | The lost weight of brokers that the step would remove no longer counts. That of the remaining ones still does, so a fleet with slow machines stays above its minimum |

A new broker still needs about 20 s from its request to its first partition, which is its start and warm-up.
