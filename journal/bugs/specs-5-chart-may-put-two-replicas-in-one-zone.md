# specs-5: the chart could put two volume services in one zone

**State:** fixed.

**Test:** `HelmChartTest.requiresAnEvenSpreadOfTheVolumeServicesOverZones`.

**Found by** the review of outside specifications.

**Cause.** The spread was only a preference, and a claim keeps its pod in its first zone.

**Fix.** With the chart's volume services, they and the controllers use `DoNotSchedule`. That excludes nodes without a zone label, so `separateZones=false` restores the preference.
Kubernetes counts only zones that have nodes; `minDomains` would block every cluster of one zone. No real scheduler has run this.
