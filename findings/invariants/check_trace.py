#!/usr/bin/env python3
"""Usage: check_trace.py DIRECTORY [--mutations]. Checks the trace of RecordedClients.java. --mutations checks that altered traces fail."""
import bisect
import collections
import itertools
import json
import sys
from pathlib import Path

FIELDS = {
    "Send": "id partition key size_bytes checksum transaction_id source_id", "Ack": "id offset timestamp", "SendError": "producer error", "Error": "error",
    "CommitStart": "transaction_id", "CommitEnd": "transaction_id", "Read": "partition read_committed start_offset end_offset records",
    "OutOfRange": "partition offset", "ScanEnd": "partition offset", "Lookup": "partition query offset timestamp", "Position": "expected actual",
    "DeleteStart": "partition offset", "DeleteEnd": "partition offset", "Move": ""}
EVENT_TYPES = {name: collections.namedtuple(name, "actor start end " + fields) for name, fields in FIELDS.items()}
RETENTION_SECONDS, RETENTION_BYTES, DELETE_RETENTION_SECONDS, MAX_OVERHEAD_BYTES = 30, 20_000_000, 20, 110
INFINITY = float("inf")


def find_violations(events):
    """Yields (kind, evidence)."""
    sends, acks = ({event.id: event for event in events[name]} for name in ("Send", "Ack"))
    commit_times = {0: 0, **{event.transaction_id: event.end for event in events["CommitStart"]}}
    committed_ids = {0} | {event.transaction_id for event in events["CommitEnd"]}
    logs, offsets_by_id, timestamps = collections.defaultdict(dict), {}, {}
    observations = [(sends[ack.id].partition, ack.offset, ack.id, ack.timestamp, False) for ack in acks.values() if ack.offset >= 0]
    for read in events["Read"]:
        offsets = [read.start_offset - 1] + [record[0] for record in read.records] + [read.end_offset]
        if any(first >= second for first, second in itertools.pairwise(offsets)):
            yield "REWIND", read[:-1]
        for offset, record_id, timestamp, checksum in read.records:
            send = sends[record_id]
            observations.append((read.partition, offset, record_id, timestamp, True))
            if (checksum, read.partition) != (send.checksum, send.partition):
                yield "WRONG_CONTENT", (send, offset)
            if read.read_committed:
                committed_ids.add(send.transaction_id)
                if commit_times.get(send.transaction_id, INFINITY) > read.end:
                    yield "UNCOMMITTED_READ", (send, read[:-1])
    for partition, offset, record_id, timestamp, was_read in observations:
        if logs[partition].setdefault(offset, record_id) != record_id or offsets_by_id.setdefault(record_id, offset) != offset:
            yield "DUPLICATE_OR_CHANGED_OFFSET", (sends[record_id], offset, offsets_by_id.get(record_id))
        # A retry's response may lack its append time (J54).
        if (was_read or not partition.startswith("timed")) and timestamps.setdefault(record_id, timestamp) != timestamp:
            yield "CHANGED_TIMESTAMP", (sends[record_id], timestamp)
    sorted_offsets, removal_times = collections.defaultdict(list), {}
    for partition, log in logs.items():
        sorted_offsets[partition], last_ids, supersession_times = sorted(log), {}, {}
        if partition.startswith("sized") and len(log) != max(log) + 1:
            yield "OFFSET_GAP", partition
        for offset in reversed(sorted_offsets[partition]):
            send = sends[log[offset]]
            is_committed = send.transaction_id in committed_ids
            if is_committed:
                if last_ids.get(send.actor, INFINITY) < send.id:
                    yield "REORDERED", (send, offset)
                last_ids[send.actor] = send.id
            if partition.startswith("compacted"):
                visible_time = max(send.start, commit_times.get(send.transaction_id, 0))
                expiry_time = 0 if not is_committed else visible_time + DELETE_RETENTION_SECONDS if send.size_bytes < 0 else INFINITY
                removal_times[send.id] = min(expiry_time, supersession_times.get(send.key, INFINITY))
                if is_committed:
                    supersession_times[send.key] = min(visible_time, supersession_times.get(send.key, INFINITY))

    def list_sends(partition, start_offset, end_offset=INFINITY):
        offsets = sorted_offsets[partition]
        return (sends[logs[partition][offset]] for offset in offsets[bisect.bisect_left(offsets, start_offset):bisect.bisect_left(offsets, end_offset)])

    def compute_max_start_offset(partition, time):
        offsets, retained_bytes = sorted_offsets[partition], 0
        if partition.startswith("timed"):
            return next((offsets_by_id[send.id] for send in list_sends(partition, 0) if send.start + RETENTION_SECONDS > time), INFINITY)
        for offset in reversed(offsets) if partition.startswith("sized") else []:
            send = sends[logs[partition][offset]]
            retained_bytes += send.size_bytes + MAX_OVERHEAD_BYTES if send.start < time else 0
            if retained_bytes >= RETENTION_BYTES:
                return offset
        return max((event.offset for event in events["DeleteStart"] if event.partition == partition and event.start < time), default=0)

    scanned_ids = {record[1] for read in events["Read"] if read.actor == "main" for record in read.records}
    for read in events["Read"]:
        delivered_ids = {record[1] for record in read.records}
        for send in list_sends(read.partition, read.start_offset, read.end_offset):
            if send.id not in delivered_ids and removal_times.get(send.id, INFINITY) > read.end and (send.transaction_id in committed_ids or not read.read_committed):
                yield "SKIPPED", (send, offsets_by_id[send.id], read[:-1])
    for event in events["OutOfRange"]:
        if event.offset >= compute_max_start_offset(event.partition, event.end):
            yield "WRONG_RESET", event
    final_start_offsets = {event.partition: compute_max_start_offset(event.partition, event.end) for event in events["ScanEnd"]}
    for send in sends.values():
        if (send.transaction_id in committed_ids and (send.transaction_id or send.id in acks) and send.id not in scanned_ids
                and removal_times.get(send.id, INFINITY) == INFINITY and offsets_by_id.get(send.id, INFINITY) >= final_start_offsets[send.partition]):
            yield "LOST", (send, acks.get(send.id))
    for partition in filter(lambda name: name.startswith("compacted"), logs):
        committed = [send for send in list_sends(partition, 0) if send.transaction_id in committed_ids]
        latest = {send.key: send for send in committed}
        for key, send in {send.key: send for send in committed if send.id in scanned_ids}.items():
            if send.size_bytes >= 0 and latest[key] != send:
                yield "STALE_KEY", (send, latest[key])
    for lookup in events["Lookup"]:
        start_offset = compute_max_start_offset(lookup.partition, lookup.end)
        if lookup.query == -2:
            deleted_offsets = [event.offset for event in events["DeleteEnd"] if event.partition == lookup.partition and event.end < lookup.start]
            if not max(deleted_offsets, default=0) <= lookup.offset <= start_offset:
                yield "WRONG_START_OFFSET", (lookup, start_offset)
            continue
        bounds = (lookup.offset, INFINITY) if lookup.query == -1 else (start_offset, INFINITY if lookup.query == -3 or lookup.offset < 0 else lookup.offset)
        min_timestamp = lookup.timestamp + 1 if lookup.query == -3 else lookup.query
        for send in list_sends(lookup.partition, *bounds):
            if (timestamps.get(send.id, -1) >= min_timestamp and send.id in acks and acks[send.id].end < lookup.start
                    and removal_times.get(send.id, INFINITY) > lookup.end):
                yield "WRONG_LOOKUP", (lookup, send, acks[send.id])
                break
    yield from (("WRONG_POSITION", event) for event in events["Position"] if event.expected != event.actual)
    for topic in ("output-classic", "output-consumer"):
        copy_counts = collections.Counter(sends[record_id].source_id for record_id in scanned_ids if sends[record_id].partition.startswith(topic))
        for partition in filter(lambda name: name.startswith("input"), logs):
            counts = [copy_counts[send.id] for send in list_sends(partition, 0) if send.id in scanned_ids]
            if max(counts) > 1 or counts != sorted(counts, reverse=True):
                yield "NOT_EXACTLY_ONCE", (topic, partition, [(count, len(list(run))) for count, run in itertools.groupby(counts)])


def check_mutations(events):
    """Returns whether each alteration of one event causes a violation."""
    def is_input_scan(read):
        return read.actor == "main" and read.partition.startswith("input") and len(read.records) > 2

    mutations = [
        ("Read", is_input_scan, lambda read: read._replace(records=read.records[1:])),
        ("Read", is_input_scan, lambda read: read._replace(records=read.records[::-1])),
        ("Read", is_input_scan, lambda read: read._replace(records=[record[:3] + [0] for record in read.records])),
        ("Ack", bool, lambda ack: ack._replace(offset=ack.offset + 1)),
        ("CommitStart", bool, lambda event: event._replace(end=INFINITY)),
        ("Position", bool, lambda event: event._replace(actual=-1)),
        ("Lookup", lambda lookup: lookup.query == -1 and lookup.offset > 99, lambda lookup: lookup._replace(offset=0)),
        ("Lookup", lambda lookup: lookup.query == -2 and lookup.partition.startswith("sized"), lambda lookup: lookup._replace(offset=10**6))]
    results = []
    for name, condition, alter_event in mutations:
        altered = list(events[name])
        index = next(index for index in range(len(altered) // 2, len(altered)) if condition(altered[index]))
        altered[index] = alter_event(altered[index])
        results.append(next(find_violations({**events, name: altered}), [None])[0])
    print("mutations:", results)
    return all(results)


def main():
    directory, events = Path(sys.argv[1]), {name: [] for name in FIELDS}
    for name, *fields in map(json.loads, open(directory / "trace.jsonl")):
        events[name].append(EVENT_TYPES[name](*fields))
    if not events["ScanEnd"]:
        print("INCONCLUSIVE: the final scan did not end")
        return 2
    if "--mutations" in sys.argv:
        return 0 if check_mutations(events) else 1
    faults, violations = list(map(json.loads, open(directory / "faults.jsonl"))), collections.defaultdict(list)
    for kind, evidence in itertools.chain(find_violations(events), (("CRASH_OR_STALL", fault) for fault in faults if fault["type"] == "crash" or fault.get("stalled"))):
        violations[kind].append(evidence)
    print("events:", {name: len(values) for name, values in events.items()}, "deliveries:", sum(len(read.records) for read in events["Read"]))
    print("runner:", dict(collections.Counter(fault["type"] for fault in faults)))
    print("errors:", dict(collections.Counter([f"{event.actor.split('-')[0]} {event.error}" for event in events["Error"]]
                                              + [f"{event.producer.split('-')[0]} send {event.error}" for event in events["SendError"]])))
    for kind, evidence in violations.items():
        print(f"BUG: {kind}, count={len(evidence)}", *evidence[:3], sep="\n  ")
    if not violations:
        print("HOLDS: no violation")
    return 1 if violations else 0


sys.exit(main())
