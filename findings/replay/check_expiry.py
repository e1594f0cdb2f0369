#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Records with past, current and future timestamps pass through merges, key compaction and DeleteRecords. Checks that none
# is removed early, and that timestamp lookups agree with scans. With --control, all timestamps are current.
import collections
import itertools
import random
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, BrokerConnection, Cluster, print_event, run_scenario

RETENTION_MS, LAG_MS = 32000, 8000
SETTINGS = {"memory.bytes": "2GiB", "flush.interval.ms": 400, "history.poll.interval.ms": 200, "history.index.interval.ms": 2000,
            "history.compaction.interval.ms": 2000, "object.service.latency.ms": 5, "history.erase.deadline.ms": 60000}
TOPICS = {"delete": {"cleanup.policy": "delete"},
          "both": {"cleanup.policy": "compact,delete", "max.compaction.lag.ms": 2000},
          "lagged": {"cleanup.policy": "compact,delete", "min.compaction.lag.ms": LAG_MS, "max.compaction.lag.ms": LAG_MS}}
PARTITIONS = list(itertools.product(TOPICS, range(4)))


def run_test():
    with Cluster(SETTINGS) as cluster:
        for topic, config in TOPICS.items():
            cluster.create_topic(topic, 4, {"retention.ms": RETENTION_MS, **config})
        sent, deleted, violations, counts = collections.defaultdict(dict), collections.Counter(), {}, collections.Counter()
        deadline = time.monotonic() + 60

        def record_delivery(error, message):
            assert not error
            sent[message.topic(), message.partition()][message.offset()] = message.key(), message.timestamp()[1]

        def produce_records():
            producer = cluster.create_producer({"compression.type": "lz4"})
            while time.monotonic() < deadline:
                topic, partition = random.choice(PARTITIONS)
                for _ in range(random.randint(1, 5)):
                    skew_ms = 0 if IS_CONTROL or partition < 2 else random.choice([0, 0, -10**9, -25000, -10000, 4000])
                    producer.produce(topic, b"v" * 100, b"%d" % random.randrange(100), partition,
                                     timestamp=int(time.time() * 1000) + skew_ms, on_delivery=record_delivery)
                producer.flush()
                time.sleep(0.01)

        threading.Thread(target=produce_records, daemon=True).start()
        connection = BrokerConnection(cluster.nodes["broker-0"]["address"])
        while time.monotonic() < deadline + 25:
            key = random.choice(PARTITIONS)
            before = dict(sent[key])
            if not before:
                continue
            if key[1] % 2 and random.random() < 0.15:
                deleted[key] = max(deleted[key], max(before) - random.randrange(150))
                cluster.delete_records(key[0], {key[1]: deleted[key]})
            target_ms = int(time.time() * 1000) - random.randrange(RETENTION_MS)
            _, error_code, _, match = connection.list_offsets(key[0], [key[1]], target_ms)[0]
            offsets = {record[0] for record in cluster.read_partition(*key)}
            time_ms = time.time() * 1000
            time.sleep(0.05)
            latest = {record[0]: offset for offset, record in sorted(dict(sent[key]).items())}
            expected = min((offset for offset in offsets & set(before) if before[offset][1] >= target_ms), default=None)
            if not error_code and (expected is not None and not 0 <= match <= expected or match in before and before[match][1] < target_ms):
                violations[key, "lookup"] = target_ms, match, expected
            for offset, (record_key, timestamp) in before.items():
                age_ms = time_ms - timestamp
                if offset in offsets:
                    cause = "resurrected" if offset < deleted[key] else "late" if key[1] < 2 and age_ms > RETENTION_MS + 15000 else "present"
                else:
                    superseded = key[0] != "delete" and latest[record_key] > offset and (key[0] == "both" or age_ms >= LAG_MS)
                    cause = "deleted" if offset < deleted[key] else "expired" if age_ms > RETENTION_MS else "superseded" if superseded else "early"
                counts[cause] += 1
                if cause in ("resurrected", "late", "early"):
                    violations.setdefault((key, cause), (offset, age_ms))
        print_event(counts, {kind: cluster.count_jobs(kind) for kind in ("Compaction", "KeyCompaction", "IndexUpdate")})
        return bool(violations), f"violations={violations}"


run_scenario(run_test)
