#!/usr/bin/env python3
"""Usage: check_ledger.py DIRECTORY. Compares every read and offset in record.tsv with the sends and the transactions' outcomes."""
import bisect
import collections
import json
import re
import sys
from pathlib import Path

directory = Path(sys.argv[1])
events, violations = collections.defaultdict(list), collections.defaultdict(list)
for line in open(directory / "record.tsv"):
    time_ms, kind, *fields = line.rstrip("\n").split("\t")
    events[kind].append((int(time_ms), *fields))
sends = {record_id: (partition, transaction, key) for _, record_id, partition, transaction, key in events["send"]}
offsets = {record_id: int(offset) for _, record_id, offset in events["ack"] if offset != "-1"}
commit_start_times = {"0": 0, **{transaction: time_ms for time_ms, transaction, _ in events["committing"]}}
committed = {"0"} | {transaction for _, transaction, _ in events["committed"]}


def parse_records(text):
    return [(int(offset), record_id) for offset, record_id in (entry.split(":") for entry in text.split(",") if entry)]


scanned_ids = set()
for _, name, isolation, _, _, _, text in events["read"]:
    for offset, record_id in parse_records(text) if name == "scan" else []:
        offsets.setdefault(record_id, offset)
        if isolation == "read_committed" and record_id in sends:
            scanned_ids.add(record_id)
            committed.add(sends[record_id][1])
latest_offsets, ids_by_offset = {}, {}
for record_id, offset in offsets.items():
    partition, transaction, key = sends.get(record_id, ("", "", ""))
    if ids_by_offset.setdefault((partition, offset), record_id) != record_id:
        violations["B2 offset assigned twice"].append((partition, offset))
    if transaction in committed:
        latest_offsets[partition, key] = max(offset, latest_offsets.get((partition, key), -1))
required_offsets, last_offsets = collections.defaultdict(list), {}
for record_id, (partition, transaction, key) in sends.items():
    if (offset := offsets.get(record_id)) is None:
        continue
    if offset <= last_offsets.get((partition, transaction), -1):
        violations["W2 producer order"].append(record_id)
    last_offsets[partition, transaction] = offset
    compacted = partition.startswith("keyed")
    retained = transaction in committed and (not compacted or latest_offsets[partition, key] == offset)
    if retained:
        required_offsets[partition, "read_committed"].append(offset)
        if record_id not in scanned_ids:
            violations["W1 P9 H12 record lost"].append((record_id, partition, offset))
    if retained or not compacted:
        required_offsets[partition, "read_uncommitted"].append(offset)
for _, record_id, offset in events["ack"]:
    if record_id not in offsets and not sends[record_id][0].startswith("keyed"):
        violations["W1 record without an offset lost"].append(record_id)
for values in required_offsets.values():
    values.sort()
record_count = 0
for time_ms, name, isolation, partition, start, end, text in events["read"]:
    records, context = parse_records(text), (time_ms, name, isolation, partition, start, end)
    record_count += len(records)
    previous_offset = int(start) - 1
    for offset, record_id in records:
        if record_id not in sends or sends[record_id][0] != partition or offsets.setdefault(record_id, offset) != offset:
            violations["W1 P1 wrong or duplicate record"].append((*context, offset))
        elif isolation == "read_committed" and (sends[record_id][1] not in committed or commit_start_times.get(sends[record_id][1], time_ms + 1) > time_ms):
            violations["P9 P10 uncommitted record"].append((*context, offset))
        if offset <= previous_offset:
            violations["W7 rewind"].append((*context, offset))
        previous_offset = offset
    values = required_offsets[partition, isolation]
    if missing := set(values[bisect.bisect_left(values, int(start)):bisect.bisect_left(values, int(end))]) - {offset for offset, _ in records}:
        violations["W7 skipped"].append((*context, sorted(missing)[:5]))
for time_ms, group, offset, _ in events["offset"]:
    expected = max((int(transaction) for start_ms, transaction, owner in events["committing"]
                    if owner == group and start_ms <= time_ms and transaction in committed), default=-1)
    # Compaction may have removed every record of a transaction whose commit had no response.
    if int(offset) < expected or (int(offset) > expected and (offset not in commit_start_times or any(
            transaction == offset and not partition.startswith("keyed") for partition, transaction, _ in sends.values()))):
        violations["G1 P9 committed offset"].append((time_ms, group, offset, expected))
for _, name, message, *_ in events["error"]:
    if name.startswith("consumer") and "TimeoutException" not in message:
        violations["W7 consumer error"].append(message)
faults = [json.loads(line) for line in open(directory / "faults.jsonl")]
for event in faults:
    if event["type"] in ("crash", "corrupt_history") or event.get("stalled"):
        violations["W10 H3 " + event["type"]].append(event)
print({kind: len(values) for kind, values in events.items()}, f"{record_count=}", "fault_count=%d" % sum(event["type"] == "fault" for event in faults),
      "exhaustion_count=%d" % sum(group.startswith("aged") and int(epoch) < 30000 for _, group, _, epoch in events["offset"]))
for message, count in collections.Counter(re.sub(r"\d+|org.apache.kafka.common.(errors.)?", "", event[2])[:230] for event in events["error"] + events["failure"]).most_common():
    print("NOTE", count, message)
for name, values in violations.items():
    print("VIOLATION", name, len(values), values[:4])
sys.exit(2 if len(events["scanned"]) < 2 else int(bool(violations)))
