"""Usage: delayed_end_txn.py BROKER_PORT PROXY_PORT trigger|control

A proxy delays the producer's connection to its coordinator, and later forwards the bytes unchanged and in order.
The delay starts before AddPartitionsToTxn, or in the control before EndTxn.
"""
import contextlib
import os
import socket
import struct
import sys
import threading
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

ADD_PARTITIONS_TO_TXN = 24
broker_port, proxy_port, mode = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
coordinator_socket = delayed_socket = None
delayed_requests = []


def forward_responses(broker, client):
    with contextlib.suppress(OSError):
        while data := broker.recv(65536):
            client.sendall(data)


def forward_requests(client, broker):
    global coordinator_socket
    with contextlib.suppress(OSError):
        while size := client.recv(4, socket.MSG_WAITALL):
            request = size + client.recv(struct.unpack(">i", size)[0], socket.MSG_WAITALL)
            if request[5] == ADD_PARTITIONS_TO_TXN:
                coordinator_socket = broker
            if broker is delayed_socket:
                delayed_requests.append(request)
            else:
                broker.sendall(request)


def accept_connections(listener):
    while True:
        client, broker = listener.accept()[0], socket.create_connection(("127.0.0.1", broker_port))
        threading.Thread(target=forward_requests, args=(client, broker), daemon=True).start()
        threading.Thread(target=forward_responses, args=(broker, client), daemon=True).start()


def retry_call(call):
    while True:
        try:
            return call()
        except KafkaException as failure:
            if not failure.args[0].retriable():
                raise


threading.Thread(target=accept_connections, args=(socket.create_server(("127.0.0.1", proxy_port)),), daemon=True).start()
config = {"bootstrap.servers": f"127.0.0.1:{proxy_port}", "log_level": 0}
admin = AdminClient(config)
admin.create_topics([NewTopic("transfers", 3, 1)])["transfers"].result()
producer = Producer({**config, "transactional.id": "writer", "socket.timeout.ms": 5000})
producer.init_transactions()
producer.list_topics("transfers")
producer.begin_transaction()
producer.produce("transfers", "aborted-0", partition=0)
producer.flush()
delayed_socket = coordinator_socket
if mode == "trigger":
    producer.produce("transfers", "aborted-1", partition=1)
    time.sleep(0.2)
retry_call(producer.abort_transaction)

producer.begin_transaction()
producer.produce("transfers", "debit", partition=0)
producer.flush()
print(f"delayed API keys: {[request[5] for request in delayed_requests]}")
delayed_socket.sendall(b"".join(delayed_requests))
time.sleep(0.5)
delayed_socket.shutdown(socket.SHUT_WR)
producer.produce("transfers", "credit", partition=2)
retry_call(producer.commit_transaction)
time.sleep(2)  # The markers follow the commit's response.

consumer = Consumer({**config, "group.id": "reader", "enable.partition.eof": True})
consumer.assign([TopicPartition("transfers", index, 0) for index in range(3)])
values, finished_partitions = [], set()
while len(finished_partitions) < 3:
    message = consumer.poll(30)
    finished_partitions.add(message.partition()) if message.error() else values.append(message.value().decode())
values.sort()
print(f"{'HOLDS' if values == ['credit', 'debit'] else 'BUG'}: the commit of credit and debit succeeded, and read_committed has {values}", flush=True)
os._exit(0)
