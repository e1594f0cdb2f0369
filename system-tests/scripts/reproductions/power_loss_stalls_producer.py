# J9: librdkafka before 2.10 waits for socket.timeout.ms after its broker's host loses power. The control only kills the broker.
from confluent_kafka import libversion
from support import create_producer, run_reproduction, send_record, start_cluster, wait_until


def reproduce_bug(launcher, port, directory, is_control):
    assert libversion()[1] < 0x020A0000, f"librdkafka before 2.10 is required; version={libversion()[0]}"
    cluster = start_cluster(launcher, port, directory)
    config = {"bootstrap.servers": cluster.get_kafka_address("broker-2")}
    producer = create_producer(cluster, config)
    assert send_record(producer, 30), "The record before the fault was not acknowledged"
    if not is_control:
        cluster.filter_packets(["broker-0"], cluster.nodes + cluster.client_hosts, both_directions=True)
    cluster.kill_node("broker-0")
    wait_until(lambda: send_record(create_producer(cluster, config), 3), 60, "a new producer's acknowledgement after the takeover")
    is_acknowledged = send_record(producer, 20)
    return not is_acknowledged, f"The existing producer's record was acknowledged within 20 s of the takeover: {is_acknowledged}"


run_reproduction(reproduce_bug)
