# fleet-9: the autoscaler shrank the fleet during an object store outage

**Found by** the independent test of the fleet. The desired count fell from 5 to 3 while `status` showed `UPLOADS_FAILING`.

**Cause.** Brokers reported failed flushes, but a flush retries its PUTs without failing.

**Fix.** A broker also reports whether its latest PUT had failed at both ends of a second. The autoscaler treats that as a fault while the
broker has a backlog. A paused store counts after `object.timeout.ms`. A count of failed PUTs would stop a large fleet from ever shrinking,
because a healthy store fails single requests.

**Cost.** None. An outage is visible only from the next flush, which is up to `flush.interval.ms` later.

**Test.** `AutoscalerTest.neverShrinksDuringAFault`, with `retriedUpload`.
