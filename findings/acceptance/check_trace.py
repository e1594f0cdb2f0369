#!/usr/bin/env python3
"""Usage: check_trace.py DIRECTORY [--mutations]. Checks the trace that `run` recorded, or that altered copies of it fail."""
import bisect
import collections
import itertools
import json
import math
import sys
from pathlib import Path

TIMED_RETENTION_SECONDS, TOMBSTONE_SECONDS, SIZED_RETENTION_BYTES = 30, 25, 200_000


def check_events(events):
    """Returns the violations by kind, and counts."""
    violations, by_type = collections.defaultdict(list), collections.defaultdict(list)
    for event in events:
        by_type[event["type"]].append(event)

    def require_true(condition, kind, *details):
        if not condition:
            violations[kind].append(details)

    def get_partition(event):
        return event["topic"], event["partition"]

    sends = {event["id"]: event for event in by_type["invoke"]}
    acknowledgements = {event["id"]: event for event in by_type["result"] if event["offset"] is not None}
    commit_times = {event["transaction"]: event["start"] for event in by_type["commit_invoked"]}
    ids_by_offset, reads = collections.defaultdict(dict), collections.defaultdict(list)
    for record_id, event in acknowledgements.items():
        if event["offset"] >= 0:
            require_true(ids_by_offset[get_partition(sends[record_id])].setdefault(event["offset"], record_id) == record_id, "W1 offset assigned twice", event)
    committed = {event["transaction"] for event in by_type["committed"]}
    for event in by_type["read"]:
        partition = get_partition(event)
        reads[event["actor"], partition] += event["records"]
        for offset, record_id in event["records"]:
            require_true(ids_by_offset[partition].setdefault(offset, record_id) == record_id, "W1 offset has two records", partition, offset, event["actor"])
            if not partition[0].startswith("copy"):
                require_true(get_partition(sends[record_id]) == partition, "W1 wrong partition", record_id)
                if event["committed"] and (transaction := sends[record_id]["transaction"]):
                    require_true(commit_times.get(transaction, math.inf) < event["end"], "P9 visible without a commit", transaction, partition, offset)
                    committed.add(transaction)
    scans = {(event["actor"], get_partition(event)): event for event in by_type["scan"]}
    partitions = [partition for actor, partition in scans if actor == "final-uncommitted"]
    if not any(actor == "final-committed" for actor, _ in scans):
        raise ValueError("The trace has no final scan")

    def is_visible(record_id):
        return not sends[record_id]["transaction"] or sends[record_id]["transaction"] in committed

    visible = {partition: [[offset, record_id] for offset, record_id in sorted(ids_by_offset[partition].items()) if is_visible(record_id)]
               for partition in partitions if partition[0] in ("events", "table")}
    for partition in partitions:
        topic, stored, final = partition[0], sorted(ids_by_offset[partition].items()), reads["final-uncommitted", partition]
        if topic.startswith("copy"):
            continue
        last_numbers = {}
        for offset, record_id in stored:
            send = sends[record_id]
            if "plain" not in send["actor"] and record_id in acknowledgements:
                require_true(send["number"] > last_numbers.get(send["actor"], 0), "W2 P1 duplicate or reordered", partition, offset, send)
                last_numbers[send["actor"]] = send["number"]
        latest_start_time = 0
        for offset, record_id in stored:
            if record_id in acknowledgements and acknowledgements[record_id]["offset"] == offset:
                require_true(acknowledgements[record_id]["end"] > latest_start_time, "W2 not in real-time order", partition, offset)
            latest_start_time = max(latest_start_time, sends[record_id]["start"])
        if topic == "events":
            require_true([tuple(record) for record in final] == stored, "W1 lost", partition)
            require_true(reads["final-committed", partition] == visible[partition], "P9 not atomic", partition)
        elif topic != "table" and final:
            require_true([offset for offset, _ in final] == list(range(final[0][0], stored[-1][0] + 1)), "W1 W2 gap", partition)
    stored_ids = {record_id for records in ids_by_offset.values() for record_id in records.values()}
    for record_id, send in sends.items():
        if send["topic"] == "events" and (record_id in acknowledgements or send["transaction"] in committed):
            require_true(record_id in stored_ids, "W1 P9 missing", send)
    for (actor, partition), records in reads.items():
        require_true(all(first[0] < second[0] for first, second in itertools.pairwise(records)), "W7 rewind", actor, partition)
        if "tail" in actor:
            require_true(records == (reads["final-uncommitted", partition] if "uncommitted" in actor else visible[partition]), "W7 tail differs", actor, partition)

    for topic in ("copy-java", "copy-rd"):
        copies = collections.defaultdict(list)
        for index in range(4):
            for _, record_id in reads["final-committed", (topic, index)]:
                copies[int(record_id.split(":")[0])].append(int(record_id.split(":")[1]))
        for partition in (partition for partition in visible if partition[0] == "events"):
            expected, actual = [offset for offset, _ in visible[partition]], copies[partition[1]]
            require_true(actual == expected[:len(actual)], "P9 G1 copy is not exactly once", topic, partition, len(actual), len(expected))
            require_true(len(actual) >= len(expected), "G2 copy incomplete", topic, partition, len(actual), len(expected))

    for (actor, partition), scan in scans.items():
        if partition[0] == "table" and actor != "final-uncommitted":
            received = {sends[record_id]["key"]: offset for offset, record_id in reads[actor, partition]}
            newest, newest_before_end = {}, {}
            for offset, record_id in visible[partition]:
                if sends[record_id]["start"] < scan["end"]:
                    newest[sends[record_id]["key"]] = offset
                if offset < scan["offset"]:
                    newest_before_end[sends[record_id]["key"]] = offset, sends[record_id]
            for key, (offset, send) in newest_before_end.items():
                expired = send["size"] < 0 and send["start"] + TOMBSTONE_SECONDS < scan["end"] and (key not in received or scan["end"] - scan["start"] > TOMBSTONE_SECONDS)
                require_true(received.get(key, -1) >= offset or newest[key] > offset or expired, "H12 H13 wrong key", actor, partition, key)

    lookups = collections.defaultdict(list)
    for event in by_type["offset"]:
        lookups[event["kind"], get_partition(event)].append(event)
    for (kind, partition), answers in lookups.items():
        require_true(all(first["offset"] <= second["offset"] for first, second in itertools.pairwise(answers)), "W8 H6 offset decreased", kind, partition)
        stored = sorted(ids_by_offset[partition].items())
        offsets = [offset for offset, _ in stored]
        for answer in answers:
            index = bisect.bisect_left(offsets, answer["offset"])
            if kind == "latest" and index < len(stored) and (acknowledgement := acknowledgements.get(stored[index][1])) and acknowledgement["offset"] == offsets[index]:
                require_true(acknowledgement["end"] > answer["start"], "W8 stale end", answer)
            if kind != "earliest" and index > 0:
                require_true(sends[stored[index - 1][1]]["start"] < answer["end"], "W4 end beyond the sends", answer)
            if kind == "earliest" and index > 0:
                if partition[0] == "timed":
                    require_true(sends[stored[index - 1][1]]["start"] + TIMED_RETENTION_SECONDS < answer["end"] + 0.01, "H6 expired early", answer)
                elif partition[0] == "sized":  # A record adds at most 100 bytes to its value.
                    require_true(sum(sends[record_id]["size"] + 100 for _, record_id in stored[index:] if sends[record_id]["start"] < answer["end"]) >= SIZED_RETENTION_BYTES, "H7 too few bytes", answer)
                require_true(partition[0] != "events", "H6 deleted", answer)
    last_writes, unresolved = {}, collections.defaultdict(set)
    for event in events:
        if event["type"] == "write_invoked":
            unresolved[event["actor"]].add(event["value"])
        elif event["type"] == "write":
            last_writes[event["actor"]] = event["value"]
            unresolved[event["actor"]].remove(event["value"])
            if event["actor"] == "config":  # As on Kafka, a broker may describe an earlier config until it has the change.
                unresolved["config"].add(event["value"])
        elif event["type"] == "register":
            require_true(event["value"] == last_writes[event["actor"]] or event["value"] in unresolved[event["actor"]], "G1 stale register", event, last_writes[event["actor"]])
    for event in by_type["corrupt"] + by_type["crash"] + by_type["corrupt_history"]:
        require_true(False, "W1 W10 H3 " + event["type"], event)
    for event in by_type["recovery"]:
        require_true(not event["stalled"], "W10 no progress", event["stalled"])
    delays = [event["end"] - event["start"] for period in by_type["resize"] for event in by_type["result"]
              if period["start"] < event["start"] and event["end"] < period["end"] and not sends[event["id"]]["transaction"] and sends[event["id"]]["topic"] != "events"]
    require_true(max(delays, default=0) < 5, "M1 slow send in a resize", max(delays, default=0))
    return violations, {"acknowledged": len(acknowledgements), "transactions": len(committed), "faults": len(by_type["fault"]), "resizes": len(by_type["resize"]),
                        "scans": len(scans), "lookups": len(by_type["offset"]), "registers": len(by_type["register"]), "partitions": len(partitions),
                        "slowest_resize_send": round(max(delays, default=0), 1),
                        "errors": collections.Counter((event["actor"], event["error"][:130]) for event in by_type["error"] + by_type["consumer_error"]).most_common(25),
                        "failed_sends": collections.Counter((event["actor"], event["error"][:90]) for event in by_type["result"] if event["error"]).most_common(8)}


def check_mutations(events):
    def matches_read(actor, topic):
        return lambda event: event["type"] == "read" and event["actor"].startswith(actor) and event["topic"] == topic
    mutations = [(matches_read(actor, topic), lambda event: {"records": event["records"][:-1]})
                 for actor, topic in [("final-uncommitted", "events"), ("final-committed", "events"), ("final-committed", "copy-rd"), ("rd-tail", "events")]]
    mutations += [(matches_read("final-committed", "table"), lambda event: {"records": []}),
                  (lambda event: event["type"] == "result" and event["offset"], lambda event: {"offset": event["offset"] + 1}),
                  (lambda event: event["type"] == "register" and event["actor"] != "config", lambda event: {"value": -1}),
                  (lambda event: event["type"] == "offset" and event["kind"] == "earliest" and event["topic"] == "timed", lambda event: {"offset": 500})]
    baseline_count = sum(map(len, check_events(events)[0].values()))
    for matches, alter in mutations:
        index = next(index for index, event in enumerate(events) if matches(event))
        violations = check_events([*events[:index], {**events[index], **alter(events[index])}, *events[index + 1:]])[0]
        print("detected" if sum(map(len, violations.values())) > baseline_count else "MISSED", list(violations))


if __name__ == "__main__":
    trace = [json.loads(line) for path in Path(sys.argv[1]).glob("*.jsonl") for line in open(path) if line.endswith("}\n")]
    if "--mutations" in sys.argv:
        sys.exit(check_mutations(trace))
    try:
        found, counts = check_events(trace)
    except (ValueError, KeyError) as error:
        print(f"INCONCLUSIVE: {error!r}")
        sys.exit(2)
    print(json.dumps(counts))
    for name, instances in found.items():
        print(f"BUG: {name}, {len(instances)} times: {str(instances[:3])[:900]}")
    sys.exit(bool(found))
