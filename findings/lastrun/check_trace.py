#!/usr/bin/env python3
"""Usage: check_trace.py DIRECTORY [--mutations]. Checks the trace of `run`. --mutations checks that altered traces fail."""
import bisect
import collections
import itertools
import json
import math
import re
import sys
from pathlib import Path

FIELDS = {"Send": "id partition transaction", "Ack": "id offset", "SendError": "id error", "EndStart": "transaction commits", "EndResult": "transaction commits",
          "Poll": "ranges", "Commit": "ranges", "Join": "", "Removal": "", "Move": "", "Error": "fatal error", "Scan": "isolation topic partition records"}
EVENT_TYPES = {name: collections.namedtuple(name, "actor start end " + fields) for name, fields in FIELDS.items()}
# No two instances of a static member run at once, so none may be fenced.
UNEXPECTED_ERROR = re.compile("FencedInstance|fenced by other|Inconsistent|UnknownServer|Unknown broker|Unexpected error|InvalidTxnState|INVALID_TXN_STATE|OutOfOrder|OUT_OF_ORDER|INCONSISTENT")


def find_violations(events):
    """Yields (kind, evidence)."""
    sends, acks = ({event.id: event for event in events[name]} for name in ("Send", "Ack"))
    scans = {(scan.isolation, scan.topic, scan.partition): scan.records for scan in events["Scan"]}
    partitions = {partition for _, _, partition in scans}
    requested, committed = ({None} | {event.transaction for event in events[name] if event.commits} for name in ("EndStart", "EndResult"))
    visible_ids = {record_id for partition in partitions for _, record_id in scans["committed", "input", partition]}
    committed |= {sends[record_id].transaction for record_id in visible_ids}
    yield from (("ABORTED_READ", transaction) for transaction in committed - requested)
    offsets_by_id = {}
    for partition in partitions:
        last_times, latest_start_time = {}, 0
        for offset, record_id in scans["uncommitted", "input", partition]:
            send = sends[record_id]
            if offsets_by_id.setdefault(record_id, offset) != offset or send.partition != partition:
                yield "DUPLICATE", (send, offset)
            if last_times.get(send.actor, 0) > send.start or record_id in acks and acks[record_id].end < latest_start_time:
                yield "REORDERED", (send, offset)
            last_times[send.actor], latest_start_time = send.start, max(latest_start_time, send.start)
    for ack in acks.values():
        if ack.id not in offsets_by_id or 0 <= ack.offset != offsets_by_id[ack.id]:
            yield "LOST_OR_CHANGED_OFFSET", (sends[ack.id], ack)
    for send in sends.values():
        if (send.transaction in committed if send.transaction else send.id in acks) and send.id not in visible_ids:
            yield "COMMITTED_RECORD_MISSING", send
    visible = {partition: [offset for offset, _ in scans["committed", "input", partition]] for partition in partitions}
    for (_, topic, partition), records in scans.items():
        if topic != "input" and (copies := [int(value) for _, value in records]) != visible[partition]:
            difference = next(pair for pair in itertools.zip_longest(copies, visible[partition]) if pair[0] != pair[1])
            yield "NOT_EXACTLY_ONCE" if difference[0] is not None else "INCOMPLETE_COPY", (topic, partition, difference)
    polls, commits = collections.defaultdict(list), collections.defaultdict(list)
    for name, ranges in (("Poll", polls), ("Commit", commits)):
        for event in sorted(events[name], key=lambda event: event.end):
            for partition, start, end, count in event.ranges:
                ranges[event.actor.split("/")[0], partition].append((start, end, count, event[:3]))
    for (group, partition), ranges in polls.items():
        delivered_count = 0
        for start, end, count, event in ranges:
            start_index, end_index = (bisect.bisect_left(visible[partition], offset) for offset in (start, end))
            if start_index > delivered_count or end_index - start_index != count:
                yield "SKIPPED_OR_WRONG_POLL", (partition, start, end, count, event)
            delivered_count = max(delivered_count, end_index)
        if delivered_count != len(visible[partition]):
            yield "UNDELIVERED", (group, partition)
        for first, second in itertools.pairwise(sorted(commits[group, partition])):
            if second[0] < first[1]:
                yield "RANGE_COMMITTED_TWICE", (partition, first, second)
    yield from (("FAILED_IDEMPOTENT_SEND", event) for event in events["SendError"])
    yield from (("UNEXPECTED_FATAL_ERROR", event) for event in events["Error"] if event.fatal and UNEXPECTED_ERROR.search(event.error))


def check_mutations(events):
    mutations = [("Ack", bool, lambda event: event._replace(offset=event.offset + 1)),
                 ("EndStart", lambda event: event.commits, lambda event: event._replace(commits=False)),
                 ("Poll", bool, lambda event: event._replace(ranges=[[*entry[:3], entry[3] - 1] for entry in event.ranges])),
                 ("Commit", bool, lambda event: event._replace(ranges=[[entry[0], 0, *entry[2:]] for entry in event.ranges])),
                 ("Scan", lambda event: event.topic != "input", lambda event: event._replace(records=event.records[:1] + event.records)),
                 ("Scan", lambda event: event[3:5] == ("committed", "input"), lambda event: event._replace(records=event.records[1:])),
                 ("Scan", lambda event: event.isolation == "uncommitted", lambda event: event._replace(records=event.records[::-1]))]
    baseline_count, results = len(list(find_violations(events))), []
    for name, condition, alter_event in mutations:
        altered = list(events[name])
        indexes = [index for index, event in enumerate(altered) if condition(event)]
        index = indexes[len(indexes) // 2]
        altered[index] = alter_event(altered[index])
        results.append(len(list(find_violations({**events, name: altered}))) > baseline_count)
    print("detected:", results)
    return all(results)


def main():
    directory, events, violations = Path(sys.argv[1]), {name: [] for name in FIELDS}, collections.defaultdict(list)
    for name, *fields in (json.loads(line) for path in directory.glob("*.trace") for line in open(path) if line.endswith("\n")):
        events[name].append(EVENT_TYPES[name](*fields))
    if sum(scan.isolation == "uncommitted" for scan in events["Scan"]) < 6:
        print("INCONCLUSIVE: the final scan did not end")
        return 2
    if "--mutations" in sys.argv:
        return 0 if check_mutations(events) else 1
    faults = list(map(json.loads, open(directory / "faults.jsonl")))
    for kind, evidence in itertools.chain(find_violations(events), (("CRASH_OR_STALL", fault) for fault in faults if fault["type"] == "crash" or fault.get("stalled"))):
        violations[kind].append(evidence)
    print("events:", {name: len(values) for name, values in events.items()}, "aborts:", sum(not event.commits for event in events["EndResult"]))
    print("runner:", dict(collections.Counter(fault["type"] for fault in faults)),
          "slowest recovery:", round(max(fault["end"] - fault["start"] for fault in faults if fault["type"] == "recovery")))
    for key, count in collections.Counter((event.fatal, re.sub(r"org\.apache\S*\.|Static member.*|\d+", "", event.error)[:130]) for event in events["Error"]).most_common():
        print(" ", count, *key)
    for kind, evidence in violations.items():
        print(f"BUG: {kind}, count={len(evidence)}", *evidence[:6], sep="\n  ")
    if not violations:
        print("HOLDS: no violation")
    return 1 if violations else 0


sys.exit(main())
