# J20: librdkafka before 2.3 ends with a fatal error if its first send after purge() times out. The control has no purge.
from confluent_kafka import KafkaException, libversion
from support import CLIENTS, TOPIC, create_producer, run_reproduction, send_record, start_cluster


def reproduce_bug(launcher, port, directory, is_control):
    assert libversion()[1] < 0x02030000, f"librdkafka before 2.3 is required; version={libversion()[0]}"
    cluster = start_cluster(launcher, port, directory)
    producer = create_producer(cluster, {"linger.ms": 1000, "socket.timeout.ms": 2000})
    assert send_record(producer, 30), "The record before the purge was not acknowledged"
    if not is_control:
        producer.produce(TOPIC, b"purged", partition=0)
        producer.purge()
        producer.flush(5)
    end_cut = cluster.filter_packets(["broker-0"], [CLIENTS], both_directions=True)
    try:
        send_record(producer, 5)
        end_cut()
        assert send_record(producer, 30), "The record after the cut was not acknowledged"
    except KafkaException as error:
        if not error.args[0].fatal():
            raise
        return True, f"The producer ended with error={error}"
    return False, "The producer continued"


run_reproduction(reproduce_bug)
