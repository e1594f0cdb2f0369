"""Compares the clients' traces in a directory with the final log. Exits with 1 on a violation."""
import bisect
import collections
import glob
import itertools
import os
import sys

directory = sys.argv[1]
violations, counts = collections.defaultdict(list), collections.Counter()


def read_trace(name):
    with open(f"{directory}/{name}.trace", errors="replace") as trace:
        yield from (line.split() for line in trace if line.endswith("\n"))


def read_scan(isolation):
    records, end_offsets = collections.defaultdict(dict), {}
    for row in read_trace(f"scan-{isolation}"):
        if row[0] == "R":
            records[row[1], row[2]][int(row[3])] = tuple(row[4:8])
        else:
            end_offsets[row[1], row[2]] = int(row[3])
    return records, end_offsets


def get_transaction(record_id):
    producer, _, transaction = record_id.split(":")
    return None if transaction == "-" else f"{producer}:{transaction}"


log, end_offsets = read_scan("read_uncommitted")
committed_log, _ = read_scan("read_committed")
names = [os.path.basename(path)[:-6] for path in glob.glob(f"{directory}/*.trace")]
reader_names = [name for name in names if name.startswith(("group", "replay", "ends"))]
stored_ids = collections.Counter(record[0] for records in log.values() for record in records.values())
outcomes, acknowledgements, compacted = {}, collections.defaultdict(list), collections.defaultdict(dict)
longest_waits = collections.Counter()

for name in (name for name in names if name not in reader_names and not name.startswith("scan")):
    for row in read_trace(name):
        if row[0] == "T":
            outcomes[row[1]] = row[2]
        elif row[0] != "A":
            violations[f"CLIENT_ERROR {name}"].append(row)
        else:
            partition, offset, record = (row[1], row[2]), int(row[3]), tuple(row[4:8])
            counts["acknowledged"] += 1
            longest_waits[name] = max(longest_waits[name], int(row[9]) - int(row[8]))
            acknowledgements[partition].append((int(row[9]), offset))
            if row[1] == "compact":
                compacted[partition][offset] = record
            elif offset < 0:
                counts[f"without offset {name}"] += 1
                if record[0] not in stored_ids:
                    violations[f"LOST {name}"].append(row)
            elif log[partition].get(offset) != record:
                kind = "CHANGED" if record[0] in stored_ids else "LOST"
                violations[f"{kind} {name}"].append((row, log[partition].get(offset)))

for partition, records in log.items():
    last_sequences = {}
    if partition[0] not in ("txn", "compact") and list(records) != list(range(end_offsets.get(partition, -1))):
        violations["NOT_DENSE_OR_SCAN_INCOMPLETE"].append(partition)
    for offset, record in records.items():
        producer, sequence, _ = record[0].split(":")
        if int(sequence) <= last_sequences.get(producer, -1):
            if producer.startswith("plain"):
                counts[f"repeated or reordered {producer}"] += 1
            else:
                violations[f"DUPLICATE_OR_REORDERED {producer}"].append((partition, offset, record))
        last_sequences[producer] = max(int(sequence), last_sequences.get(producer, -1))
        outcome = outcomes.get(get_transaction(record[0])) if get_transaction(record[0]) else "committed"
        if partition[0] != "compact" and outcome and (outcome == "committed") != (offset in committed_log[partition]):
            violations["TRANSACTION_VISIBILITY"].append((partition, offset, record, outcome))

for partition, records in compacted.items():
    counts["removed by compaction"] += len(records) - len(log[partition])
    for offset in {record[2]: offset for offset, record in sorted(records.items())}.values():
        if log[partition].get(offset) != records[offset]:
            violations["COMPACTION_LOST_KEY"].append((partition, offset))
    if any(records.get(offset) != record for offset, record in log[partition].items()):
        violations["COMPACTION_UNKNOWN_RECORD"].append(partition)

acknowledged_ends = {}
for partition, rows in acknowledgements.items():
    rows.sort()
    acknowledged_ends[partition] = ([row[0] for row in rows], list(itertools.accumulate((row[1] + 1 for row in rows), max)))

received = collections.defaultdict(lambda: collections.defaultdict(set))
for name in reader_names:
    visible = committed_log if name.split("-")[-1] == "read_committed" or "classic" in name or "rdkafka" in name else log
    offsets = {partition: list(records) for partition, records in visible.items()}
    positions = {}
    for row in read_trace(name):
        if row[0] == "E":
            violations[f"CLIENT_ERROR {name}"].append(row)
            continue
        partition, offset = (row[1], row[2]), int(row[3])
        counts[{"R": "received", "P": "seeks and assignments", "L": "end offsets", "Q": "timestamp lookups"}[row[0]]] += 1
        if row[0] == "P":
            positions[partition] = offset
        elif row[0] == "L":
            times, ends = acknowledged_ends.get(partition, ([], []))
            index = bisect.bisect_left(times, int(row[4]))
            if offset < max(positions.get(partition, 0), ends[index - 1] if index else 0) or offset > end_offsets[partition]:
                violations["WRONG_END_OFFSET"].append(row)
            positions[partition] = offset
        elif row[0] == "Q" and row[1] not in ("compact", "txn"):
            expected = next((o for o, record in log[partition].items() if int(record[3]) >= int(row[4])), -1)
            if offset != expected and (offset != -1 or expected < int(row[5])):
                violations["WRONG_TIMESTAMP_LOOKUP"].append((row, expected))
        elif row[0] == "R":
            if (compacted if row[1] == "compact" else visible)[partition].get(offset) != tuple(row[4:8]):
                violations[f"WRONG_READ {name}"].append(row)
            position = positions.get(partition, -1)
            if position >= 0:
                index = bisect.bisect_left(offsets[partition], position)
                if offset < position or (index < len(offsets[partition]) and offsets[partition][index] < offset):
                    violations[f"SKIPPED_OR_REWOUND {name}"].append((row, position))
            positions[partition] = offset + 1
            if name.startswith("group"):
                received[name.split("-")[1]][partition].add(offset)

for group, partitions in received.items():
    for partition, records in (committed_log if group in ("classic", "rdkafka") else log).items():
        missing = records.keys() - partitions[partition]
        if missing and (group != "kafkajs" or partition[0] == "homed"):
            violations[f"UNDELIVERED {group}"].append((partition, len(missing), min(missing), max(missing), end_offsets.get(partition)))

print(dict(counts), "transactions:", len(outcomes), "groups:", sorted(received), "longest waits in ms:", longest_waits.most_common(4))
for kind, examples in violations.items():
    print("VIOLATION", kind, len(examples), str(examples[:3])[:700])
print("FAILED" if violations else "PASSED")
sys.exit(bool(violations))
