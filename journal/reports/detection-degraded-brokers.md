# Detection of degraded brokers

A check of the fixes for record-11, record-9, fleet-13, J16, J24, J25, fleet-9 and console-2. The scripts are in `findings/detection`.
All runs had three brokers, one controller and default detection settings, on a shared 32-core machine with a load of 50 to 130.

## detection-1: idle client hosts hide a cut from all clients

- **Promises:** M15, M26. A regression of the fix for record-11.
- **Trigger:** 900 hosts each send one request to one broker and stay connected. One busy host writes to all 96 partitions. Broker 0's packets to all clients are then dropped.
- **Effect:** broker 0 is not evacuated, and its 32 partitions acknowledge nothing for the 60 s observed.
- **Cause (by reading):** `ClientPathSampler.measureRoundTrips` now counts an idle host that answers probes towards the 32 hosts of the sample.
  Each broker fills its sample with hosts that only it knows, which displaces the busy host. `ClientPathDetector.findCutTimeMs` needs another
  broker's contact with the same host, so a broker that reports 32 of 32 hosts as unreachable has no symptom. The busy host is displaced
  whenever 32 such hosts precede it in hash order.
- **Runs:** 2 of 2. With 30 idle hosts (`--control`), and on `8f42828f` with 900, the broker is evacuated and the longest stall is 3.3 s.
- **Possible fix:** sample hosts with recent traffic first. Treat a sample in which no host answers as a symptom while the other brokers reach theirs.
- **Script:** `idle_hosts_hide_cut.py`.

## detection-2: a client's power loss behind NAT evacuates a healthy broker

- **Promise:** M26, since no path of the broker has a fault. A regression of the fixes for record-11 and J25.
- **Trigger:** two client machines share a NAT address. One writes to broker 0 and loses its link; the other writes to brokers 1 and 2. A third host writes to all brokers.
- **Effect:** broker 0 is fenced for `CLIENT_NETWORK`. The third host's writes stall for 1.8 s, and the broker has its full share again after 42 s.
  By reading, this also uses the hour's only evacuation for a minority, so a real cut of that kind on another broker is then ignored.
- **Cause:** `ClientPathSampler` reports an address as unreachable because of one dead connection, and `ClientPathDetector.findCutTimeMs` takes the
  other machine's traffic as proof that the host is alive.
- **Runs:** 2 of 2. Nothing is evacuated if the client's process is killed on a running machine (`--control`), or on `8f42828f`.
- **Script:** `departed_client_evacuates_broker.py`.

## detection-3: an unreachable broker passes its trial between two writes

- **Promises:** M15, M28. A case that the fix for record-9 leaves.
- **Trigger:** broker 0 stays cut off from all clients. The only producer writes to each partition every 60 s.
- **Effect:** the broker is evacuated, has its full share again 41 s later, and still owns 32 partitions 75 s after the evacuation, over 25 s after the producer's next writes.
- **Cause (by reading):** a trial without evidence passes. `MissingTrafficDetector.isTrafficExpected` needs appends in the previous owner's last
  report, which covers one second. `ClientPathDetector.isAwaitedHostOverdue` applies only while `isRefilling()`, so the documented wait of
  15 minutes for the host ends when the weight reaches 100%. No rule applies afterwards, because the host cannot connect.
- **Runs:** 2 of 2. With writes every 0.25 s (`--control`) or 20 s, each trial fails. Not run on `8f42828f`.
- **Possible fix:** await the host until `expiryMs`, whatever the weight.
- **Script:** `periodic_producer_passes_trial.py`.

## detection-4: one client host with packet loss evacuates a healthy broker

- **Promises:** M9 and M26, since the fault affects all brokers alike. A regression of the fixes for record-11 and J25.
- **Trigger:** one of two client hosts writes every 10 s, and loses 20% of its packets to and from all brokers.
- **Effect:** an arbitrary broker is fenced for `CLIENT_NETWORK`: broker 0 after 67 s, and broker 1 after 56 s.
- **Cause (by reading):** `KeepaliveProbe` sends one packet a second, so a few consecutive losses on one connection last for the confirmation in
  `ClientPathDetector.findSymptom`. The host's recent losses on its paths to other brokers do not count unless they are simultaneous.
- **Runs:** 2 of 2. Nothing is evacuated in 100 s without loss (`--control`), or on `8f42828f` with it (one run each).
- **Script:** `lossy_client_evacuates_broker.py`.

## detection-5: an idle client keeps a congested broker in service

- **Promises:** M15, M26. A regression of the fix for J25.
- **Trigger:** broker 0's link to all clients is limited to 24 kbit/s until it is evacuated. After its return, broker 1 gets the same fault. One host is busy, and another has an idle producer.
- **Effect:** broker 1 is not evacuated in the 45 s observed. By reading, that lasts for an hour.
- **Cause (by reading):** `ClientPathDetector.findSymptom` counts a host without a round-trip time in `servedCount`, although it uses the same congested
  link. The fault is then `partial`, and `majorityBudget` allows one broker of three per hour. The documented budget is meant for faults that may be the hosts' own.
- **Runs:** 2 of 2. Broker 1 is evacuated after 4 s without the idle producer (`--control`), and after 5 s on `8f42828f` with it.
- **Script:** `idle_host_keeps_slow_broker.py`.

## What held

Each of these ran once.

- `healthy_fleet_keeps_load.py`: no evacuation in a rolling upgrade of the controller and brokers from `8f42828f`, with a paused producer, or with a client host that is offline for 3 and 12 s.
- record-11: a cut between requests was evacuated in all runs of `periodic_producer_passes_trial.py`.
- J24: failed trials ended after 7 to 8 s.
- fleet-9 and console-2: their original scripts pass.

## Untried leads

- fleet-13, J16, record-9's markers, J24's lossy link and J25's cuts between brokers were only read. The kernel had no `netem`, so no delay was injected. No resize ran beyond the upgrade's drains and joins.
- After 60 s of delay and loss on all brokers, `PeerPathBaselines` adapts and comparisons resume, so random loss may select a broker.
- A healed broker fails its trials for 15 minutes if an awaited host writes only to partitions on most other brokers, even after that host's cut has ended.
- On trial, one append before the move makes traffic expected, so a periodic producer may get a healed broker fenced again.
- A probed connection closes after 128 s without an answer, which may affect mobile clients.
