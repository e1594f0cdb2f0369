#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# interop-7: a proxy drops the response to an idempotent producer's first batch, and the topic's compression.type changes before the retry.
# --timestamp-type changes that setting instead. --control leaves out the change.
# --kafka uses Apache Kafka. SINGLE_SEND is the program of single_send.go.
import itertools
import socket
import threading

from interop_support import *
from confluent_kafka.admin import NewTopic

PRODUCE_API_KEY, TOPIC_RESOURCE = 0, 2
CHANGED_CONFIG = {"message.timestamp.type": "LogAppendTime"} if "--timestamp-type" in sys.argv else {"compression.type": "gzip"}


def serve_connection(client, broker_port, pending_actions):
    """Relays requests one at a time. The first Produce response is replaced by the pending action and a disconnect."""
    with client, client.makefile("rb") as requests, wire.KafkaConnection(broker_port) as broker:
        while size := requests.read(4):
            request = requests.read(int.from_bytes(size))
            broker.socket.sendall(size + request)
            response = broker.receive_response().data
            if int.from_bytes(request[:2]) == PRODUCE_API_KEY and pending_actions:
                return pending_actions.pop()()
            client.sendall(wire.encode_bytes(bytes(response)))


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    with start_cluster(launcher, port, directory, "--brokers", 1) as cluster, socket.create_server(("127.0.0.1", port + 150)) as server:
        admin, pending_actions, failures = cluster.create_admin(), [], []
        broker = min(admin.list_topics(timeout=20).brokers.values(), key=lambda broker: broker.id)

        def accept_connections():
            while True:
                threading.Thread(target=serve_connection, args=(server.accept()[0], broker.port, pending_actions), daemon=True).start()

        def change_config(topic):
            if not is_control:
                with wire.KafkaConnection(broker.port) as connection:
                    assert connection.alter_configs(TOPIC_RESOURCE, topic, CHANGED_CONFIG)[0] == 0
            time.sleep(0.5)

        threading.Thread(target=accept_connections, daemon=True).start()
        for library, codec in itertools.product(("franz-go", "sarama"), ("none", "snappy", "lz4", "zstd")):
            topic = f"{library}-{codec}"
            admin.create_topics([NewTopic(topic, 1, replica_assignment=[[broker.id]])])[topic].result()
            time.sleep(0.5)
            pending_actions.append(lambda: change_config(topic))
            outcome = subprocess.check_output([os.environ["SINGLE_SEND"], library, f"127.0.0.1:{port + 150}", topic, codec], text=True, timeout=60).strip()
            assert not pending_actions, "No response was dropped"
            stored_count = sum(1 for _ in read_topic(cluster.bootstrap, topic, 1))
            print_line(f"{topic}: {stored_count=} {outcome=}")
            if (stored_count, outcome) != (1, "0 <nil>"):
                failures.append(topic)
        return int(bool(failures)), f"Sends that were stored twice or failed: {failures}"


run_script(run_scenario)
