# Does the whole day run at 3 GB/s?

**Questions,** written before the runs. The day with its autoscaler ran on one machine, with 8 brokers at 3 MB/s. That machine cannot carry the bytes, cut a
broker off from the object store, or lose a host silently.

1. With 12 brokers at 300 MB/s, do the provisioner and the faults work across machines, and how many cores does a generator of JSON need? This sizes the full run.
2. Does the day verify at 3 GB/s in and 9 GB/s out, while the autoscaler takes the fleet from 30 to 120 brokers and back? How long do stock clients pause?
