# overload-1: after many short-lived client ids, all clients of a default quota shared one

**State:** fixed.
**Test:** `QuotaSensorsTest`

**Found by** a tester. After 16,400 Java producers had each sent one byte, ten established producers fell from 5 MB/s to 1 MB/s in total, and stayed there.

**Cause.** Once the sensors reached their limit, every id was measured as "other", also one that had a sensor. Kafka's manager keeps a sensor for an hour.

**Fix.** An id that has a sensor keeps it. From half of the limit, the sensors without traffic in the quota's window are removed each second, which forgets nothing.
Kafka's expiry time is a private constant, so `QuotaSensors` removes them by name, and the test pins those names.
