#!/usr/bin/env python3
"""Usage: check_extra.py DIRECTORY. Checks the events of ExtraActors.java and record_kafkajs.js."""
import collections
import re
import sys

sys.dont_write_bytecode = True
from check_record import Checker, load_events

checker = Checker(load_events(sys.argv[1]))
checker.build_log()
events = checker.events
violations, notes = collections.defaultdict(list), collections.Counter()
log = collections.defaultdict(list)
for event in sorted(events["extra_scan"], key=lambda event: event["records"][0][0]):
    for offset, name in event["records"]:
        if offset != len(log[event["partition"]]) or name.startswith("corrupt"):
            violations["gap or corrupt record in the final scan"].append((event["partition"], offset, name))
        log[event["partition"]].append(name)
counts = collections.Counter(name for names in log.values() for name in names)
for name, count in counts.items():
    if count > 1:
        notes["duplicates " + name.split(":")[0]] += 1
        if name.startswith("bulk"):
            violations["idempotent duplicate"].append(name)
for partition, names in log.items():
    numbers = [int(name.split(":")[1]) for name in names]
    if partition.startswith("bulk") and numbers != sorted(numbers):
        violations["idempotent order"].append(partition)
for ack in events["extra_ack"]:
    notes[f"send {ack['actor']} " + re.sub(r"\d+", "N", ack["error"] or "acknowledged")[:70]] += 1
    if not ack["error"] and (log[ack["partition"]][ack["offset"]:ack["offset"] + 1] != [ack["id"]] if ack["offset"] >= 0 else not counts[ack["id"]]):
        violations["lost write " + ack["actor"]].append((checker.format_time(ack["start"]), counts[ack["id"]], ack))
positions = collections.Counter()
for read in events["extra_read"]:
    key = read["actor"], read["partition"]
    notes["read " + read["actor"]] += len(read["records"])
    for offset, name in read["records"]:
        if log[read["partition"]][offset:offset + 1] != [name]:
            violations["read differs from the final log"].append((key, offset, name))
        if offset > positions[key] or (offset < positions[key] and read["actor"] != "js-consumer"):
            violations["skip or rewind"].append((checker.format_time(read["start"]), key, offset, positions[key]))
        positions[key] = max(positions[key], offset + 1)
deliveries = collections.defaultdict(list)
for event in events["share"]:
    notes["share result " + (event["error"] or "confirmed")[:40]] += len(event["records"])
    for offset, name, delivery_count, kind in event["records"]:
        deliveries[event["partition"], offset].append((kind, event["error"], delivery_count, event["actor"], checker.format_time(event["delivered"]), checker.format_time(event["end"])))
        if checker.log[event["partition"]].get(offset) != name:
            violations["share: wrong record"].append((event["partition"], offset, name))
        elif not checker.is_visible(name) or checker.get_decision_time(name) > event["delivered"]:
            violations["share: aborted or open record"].append((event["partition"], offset, name, deliveries[event["partition"], offset]))
for key, entries in deliveries.items():
    notes[f"share highest delivery count {max(entry[2] for entry in entries)}"] += 1
    if sum(entry[0] != "release" and not entry[1] for entry in entries) > 1:
        violations["share: two confirmed acknowledgements"].append((key, entries))
    if all(entry[0] == "release" for entry in entries) and entries[-1][2] < 10:
        violations["share: released record never returned"].append((key, entries))
for partition, records in checker.log.items():
    if events["share"] and re.match("plain|txn", partition):
        for offset, name in records.items():
            if checker.is_visible(name) and (partition, offset) not in deliveries:
                violations["share: skipped record"].append((partition, offset, name, checker.format_time(checker.sends[name]["start"])))
for name, count in sorted(notes.items()):
    print(" ", count, name)
for name, entries in violations.items():
    print("VIOLATION", name, len(entries), *[str(entry)[:600] for entry in entries[:4]], sep="\n   ")
print("extra checks:", "FAILED" if violations else "passed" if log else "INCOMPLETE")
sys.exit(1 if violations else 0 if log else 2)
