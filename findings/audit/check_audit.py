#!/usr/bin/env python3
"""Usage: check_audit.py DIRECTORY. Compares every read and lookup of a run with the sends. Exits with 1 on a violation."""
import bisect
import collections
import itertools
import json
import re
import sys
from math import inf
from pathlib import Path
from types import SimpleNamespace

DELETE_RETENTION_SECONDS = 15
KAFKA_STORAGE_ERROR = 56
directory, events, violations = Path(sys.argv[1]), collections.defaultdict(list), collections.defaultdict(list)
for name in ("java", "librdkafka"):
    for line in open(directory / f"{name}.jsonl"):
        event_type, actor, start, end, fields = json.loads(line)
        events[event_type].append((actor, start, end, *fields))


def require_condition(condition, violation, *details):
    if not condition:
        violations[violation].append(details)


def build_maximum(samples):
    """From (key, time, value) samples, returns a function of (key, time) for the highest value before that time."""
    tables = {}
    for key, group in itertools.groupby(sorted(samples), lambda sample: sample[0]):
        group = list(group)
        tables[key] = [sample[1] for sample in group], [0, *itertools.accumulate((sample[2] for sample in group), max)]
    return lambda key, time: tables[key][1][bisect.bisect_left(tables[key][0], time)] if key in tables else 0


commit_requests = {transaction: start for _, start, _, transaction, commit in events["end_request"] if commit}
commit_results = {transaction: end for _, _, end, transaction, commit in events["end_result"] if commit}
committed = set(commit_results)
records = {record_id: SimpleNamespace(id=record_id, partition=partition, key=key, checksum=checksum, transaction=transaction, producer=producer,
                                      timestamp=None if partition.startswith("altered") else timestamp, send_time=start, stored_time=inf, offset=None,
                                      removable_time=inf, absent_time=inf)
           for _, start, _, record_id, partition, key, checksum, timestamp, transaction, producer in events["send"]}
for _, _, end, record_id, offset, error in events["ack"]:
    if not error:
        records[record_id].stored_time, records[record_id].offset = end, offset if offset >= 0 else None
markers = collections.defaultdict(dict)
for actor, start, end, partition, first_offset, _, read_committed, rows, marker_rows in events["read"]:
    markers[partition].update(marker_rows)
    for offset, record_id, timestamp, checksum in rows:
        record = records[record_id]
        require_condition(offset >= first_offset, "W7 consumer rewound", actor, end, partition, offset)
        require_condition(record.offset in (None, offset), "W1 P1 duplicate or changed offset", actor, offset, record)
        require_condition((record.partition, record.checksum) == (partition, checksum) and record.timestamp in (None, timestamp), "W1 H4 changed content", timestamp, record)
        record.offset, record.timestamp, record.stored_time = offset, timestamp, min(record.stored_time, end)
        if read_committed and record.transaction:
            require_condition(commit_requests.get(record.transaction, inf) < end, "P9 uncommitted record is visible", actor, start, first_offset, record)
            committed.add(record.transaction)

logs = collections.defaultdict(dict)
last_offsets = {}
for record in records.values():
    if record.offset is not None:
        require_condition(logs[record.partition].setdefault(record.offset, record) is record and record.offset not in markers[record.partition], "W1 W3 two records at one offset", record)
        require_condition(last_offsets.get((record.producer, record.partition), -1) < record.offset, "W2 producer order", record)
        last_offsets[record.producer, record.partition] = record.offset
    else:
        require_condition(record.stored_time == inf or record.partition != "plain-0", "W1 lost write without an offset", record)
offsets = {partition: sorted(log) for partition, log in logs.items()}
for partition, log in logs.items():
    superseded_times = {}
    for record in [log[offset] for offset in reversed(offsets[partition]) if not partition.startswith(("plain", "sized"))]:
        record.removable_time = min(superseded_times.get(record.key, inf), record.send_time + DELETE_RETENTION_SECONDS if record.checksum == -1 else inf,
                                    record.send_time if record.transaction and record.transaction not in committed else inf)
        superseded_times[record.key] = min(superseded_times.get(record.key, inf), commit_requests.get(record.transaction, inf) if record.transaction else record.send_time)
require_condition(len(logs["plain-0"]) + len(markers["plain-0"]) == max([*logs["plain-0"], *markers["plain-0"]]) + 1, "W2 offsets are not dense")

get_known_end = build_maximum([(record.partition, record.stored_time, record.offset + 1) for record in records.values() if record.offset is not None]
                              + [(event[3], event[2], event[6]) for event in events["bounds"]])
get_known_stable = build_maximum((event[3], event[2], event[5]) for event in events["bounds"])
get_known_start = build_maximum([(event[3], event[2], event[4]) for event in events["delete_result"] + events["bounds"]]
                                + [(event[3], event[2], event[5]) for event in events["lookup"] if event[4] == -2])
get_requested_start = build_maximum((event[3], event[1], event[4]) for event in events["delete_request"])


def get_allowed_start(partition, time):
    """Retention by size is not modelled, so its start offsets are taken from the responses of the following 60 s."""
    return get_known_start(partition, time + 60) if partition.startswith("sized") else get_requested_start(partition, time)


def iterate_records(partition, first_offset, end_offset):
    keys = offsets[partition]
    return map(logs[partition].get, keys[bisect.bisect_left(keys, first_offset):bisect.bisect_left(keys, end_offset)])


for actor, start, end, partition, log_start, stable_offset, end_offset, _ in events["bounds"]:
    details = actor, start, end, partition, log_start, stable_offset, end_offset
    require_condition(log_start <= stable_offset <= end_offset, "K1 unordered bounds", *details)
    require_condition(end_offset >= get_known_end(partition, start), "W8 end offset fell", *details)
    require_condition(stable_offset >= get_known_stable(partition, start), "W8 P10 stable offset fell", *details)
    require_condition(get_known_start(partition, start) <= log_start <= get_allowed_start(partition, end), "H6 H8 wrong start offset", *details)
faults = [json.loads(line) for line in open(directory / "faults.jsonl")]
corruptions = [fault for fault in faults if fault["type"] == "fault" and "corrupt-body" in fault["description"]]
for actor, start, end, partition, offset, error_code in events["fetch_error"]:
    if error_code == KAFKA_STORAGE_ERROR and any(fault["start"] < end and start < fault["end"] + 1 for fault in corruptions):
        continue  # Clients retry this error, which H22 allows while every object read is damaged.
    require_condition(error_code == 1 and offset < get_allowed_start(partition, end), "W7 Fetch error for a valid offset", actor, start, partition, offset, error_code)
delivered = collections.defaultdict(set)
for actor, start, end, partition, first_offset, next_offset, read_committed, rows, _ in sorted(events["read"], key=lambda event: event[2]):
    present = {row[0] for row in rows}
    if actor.startswith("group-"):
        delivered[actor[:-2], partition] |= present
    for record in iterate_records(partition, first_offset if actor.startswith(("wire", "main")) else max(first_offset, get_allowed_start(partition, end)), next_offset):
        if record.offset in present:
            require_condition(start < record.absent_time, "H6 H13 removed record returned", actor, start, record)
        elif not (read_committed and record.transaction and record.transaction not in committed):
            require_condition(record.removable_time < end, "W1 W7 H12 P9 missing record", actor, start, first_offset, next_offset, read_committed, record)
            record.absent_time = min(record.absent_time, end)
for (group, partition), present in delivered.items():
    for record in iterate_records(partition, get_allowed_start(partition, inf), max(present)):
        require_condition(record.offset in present or record.removable_time < inf or (record.transaction and record.transaction not in committed), "G1 W7 group skipped a record", group, record)
for actor, start, end, partition, target, offset, timestamp in events["lookup"]:
    details = actor, start, end, partition, target, offset, timestamp
    if target == -1:
        require_condition(offset >= get_known_end(partition, start), "W8 latest offset fell", *details)
    elif target == -2:
        require_condition(get_known_start(partition, start) <= offset <= get_allowed_start(partition, end), "H6 H8 wrong earliest offset", *details)
    else:
        if offset >= 0:
            match = logs[partition].get(offset)
            require_condition(offset >= get_known_start(partition, start), "H8 lookup returned a deleted offset", *details)
            require_condition(timestamp >= target and (match.timestamp if match else markers[partition].get(offset)) in (None, timestamp), "K1 lookup has a wrong timestamp", *details, match)
            require_condition(not match or start < match.absent_time, "H6 lookup returned a removed record", *details, match)
        threshold = target if target >= 0 else timestamp + 1
        better = next((record for record in iterate_records(partition, get_allowed_start(partition, end), offset if target >= 0 <= offset else inf)
                       if (record.timestamp or -1) >= threshold and record.stored_time < start and record.removable_time > end), None)
        require_condition(not better, "K1 lookup skipped a record", *details, better)
get_known_position = build_maximum((transaction.split(":")[0], time, int(transaction.split(":")[1])) for transaction, time in commit_results.items())
for _, start, end, group, position in events["position"]:
    require_condition(position >= get_known_position(group, start), "G1 stale position", start, group, position)
    require_condition(commit_requests.get(f"{group}:{position}", inf) < end, "G1 P9 uncommitted position", start, group, position)
require_condition(len(events["scan"]) == 20, "W10 final scan did not end")
for event in events["scan"]:
    require_condition(event[5] >= event[6], "P10 W10 final scan stalled", *event)
for fault in faults:
    require_condition(fault["type"] not in ("crash", "corrupt_history") and not fault.get("stalled"), "W10 H3 " + fault["type"], fault)

print({name: len(entries) for name, entries in events.items()}, "faults:", sum(fault["type"] == "fault" for fault in faults),
      "compacted:", sum(record.absent_time < inf for record in records.values()))
errors = [f"{event[0]} {event[3]}" for event in events["error"] if not event[0].startswith("wire")] + [f"send {event[5]}" for event in events["ack"] if event[5]]
for text, count in collections.Counter(re.sub(r"\d+|org.apache.kafka.[a-z.]*|java.util.concurrent.", "", error)[:230] for error in errors).most_common(30):
    print(f"note: {count} x {text}")
for violation, cases in violations.items():
    print(f"VIOLATION {violation}: {len(cases)}", *(f"\n    {str(case)[:700]}" for case in cases[:4]))
sys.exit(1 if violations else 0)
