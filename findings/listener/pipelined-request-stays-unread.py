#!/usr/bin/python3
"""A client's waiting requests must not block the Produce requests of another address.

Two connections from 127.0.0.2 each send a JoinGroup that waits for a rebalance, and behind it a Produce request
of 90 MiB. A client at 127.0.0.1 then sends a batch of 300 KB. --control omits the JoinGroup requests.
Unlike pipelined-request-blocks-producers.py, it continues if the broker does not read the large requests.
"""
import contextlib
import struct
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "guards"))
from support import (BUG_SHOWS, PROMISE_HOLDS, KafkaConnection, encode_array, encode_batch, encode_bytes,
                     encode_produce_request, encode_request, encode_string, run_scenario, wait_until)

OBSERVATION_SECONDS = 45
JOIN_GROUP_BODY = (encode_string("waiting") + struct.pack(">ii", 1_800_000, 1_800_000) + encode_string("")
                   + encode_string("consumer") + encode_array([encode_string("range") + encode_bytes(bytes(10))]))


def check_isolation(create_cluster, is_control):
    with create_cluster(broker_count=1) as cluster, KafkaConnection(cluster.port, OBSERVATION_SECONDS) as bystander:
        assert not bystander.create_topics(["telemetry"])
        batch = encode_batch([bytes(300_000)])
        assert wait_until(lambda: bystander.produce_batch("telemetry", 0, batch) == 0, 10)
        first_member, *connections = (KafkaConnection(cluster.port, source_host="127.0.0.2") for _ in range(3))
        first_member.call_api(10, 0, encode_string("waiting"))
        assert wait_until(lambda: first_member.call_api(11, 1, JOIN_GROUP_BODY).read_fields("h") == 0, 20)
        for connection in connections:
            # A request above 2 MiB moves the connection to the thread that receives large requests.
            connection.produce_batch("absent", 0, bytes(3 << 20))
            if not is_control:
                connection.socket.sendall(encode_request(11, 1, JOIN_GROUP_BODY))
            connection.socket.settimeout(3)
            with contextlib.suppress(TimeoutError):
                connection.socket.sendall(encode_produce_request("absent", {0: bytes(90 << 20)}))
        time.sleep(2)
        start_time = time.monotonic()
        try:
            outcome = f"error_code={bystander.produce_batch('telemetry', 0, batch)}"
        except OSError as error:
            outcome = repr(error)
        elapsed_seconds = time.monotonic() - start_time
        print("request_bytes:", cluster.get_broker_metrics(0).get('tidelog_kafka_buffered_bytes{direction="request"}'))
        print("status --check exit code:", cluster.run_command("status", "--check").returncode)
        return (BUG_SHOWS if elapsed_seconds > 10 else PROMISE_HOLDS,
                f"the other address's Produce of 300 KB ended with {outcome} after {elapsed_seconds:.1f} s")


run_scenario(check_isolation)
