#!/usr/bin/env python3
"""Prints the batches behind each offset that Sarama reported for two records.

Arguments: the .out files of pipelines/sarama-moves.py, run with SARAMA_TRACE=1.
"""
import re
import struct
import sys
from collections import defaultdict, namedtuple
from pathlib import Path

Batch = namedtuple("Batch", "time connection partition epoch sequence keys")


def parse_batches(log_path):
    for time, connection, text in re.findall(r"^(\S+) sent (\S+) ([0-9a-f]+)$", log_path.read_text(), re.M):
        request = bytes.fromhex(text)
        if request[4:6] != b"\0\0":
            continue
        # Skips the header, the transactional id, acks, the timeout, the topic count and the topic name.
        index = 14 + int.from_bytes(request[12:14]) + 12
        index += 2 + int.from_bytes(request[index:index + 2]) + 4
        while index < len(request):
            partition, size_bytes = struct.unpack_from(">ii", request, index)
            batch = request[index + 8:index + 8 + size_bytes]
            keys = [batch[match.start():][:batch[match.start() - 1] // 2].decode() for match in re.finditer(b"record:", batch)][::2]
            yield Batch(time, connection, partition, *struct.unpack_from(">hi", batch, 51), keys)
            index += 8 + size_bytes


for output_path in map(Path, sys.argv[1:]):
    keys_by_position, results = defaultdict(list), {}
    for line in output_path.read_text().splitlines():
        outcome, key, partition, result = line.split(" ", 3)
        results[key] = result
        if outcome == "acknowledged":
            keys_by_position[int(partition), int(result)].append(key)
    conflicts = {position: keys for position, keys in keys_by_position.items() if len(keys) > 1}
    batches = list(parse_batches(output_path.with_suffix(".log"))) if conflicts else []
    for (partition, offset), keys in conflicts.items():
        print(f"{output_path.stem}: {partition=} {offset=} {keys=}")
        for batch in batches:
            if set(keys) & set(batch.keys):
                print("  ", batch)
