#!/usr/bin/env python3
"""Usage: summarize_latency.py DIRECTORY... Prints the slowest acknowledgement of the default producers during each fault of ./run."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "record"))
from check_record import load_events

for directory in sys.argv[1:]:
    events = load_events(directory)
    acks = [event for event in events if event["type"] == "ack" and not event["error"]]
    print(directory, len(acks), "acknowledgements")
    for fault in (event for event in events if event["type"] == "fault"):
        latencies = {actor: round(max((ack["end"] - ack["start"] for ack in acks if ack["actor"] == actor and fault["start"] <= ack["start"] <= fault["end"]), default=0), 2)
                     for actor in ("producer-default", "rd-producer")}
        print(f"  {fault['name']} load={fault['load']} seconds={fault['end'] - fault['start']:.0f}", latencies)
