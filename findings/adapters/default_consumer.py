"""A group consumer with default settings that prints each value. Arguments: LIBRARY BOOTSTRAP TOPIC GROUP."""
import sys

library, bootstrap, topic, group_id = sys.argv[1:]
if library == "kafka-python":
    from kafka import KafkaConsumer
    for message in KafkaConsumer(topic, bootstrap_servers=bootstrap, group_id=group_id):
        print(message.value.decode(), flush=True)
else:
    from confluent_kafka import Consumer
    consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": group_id, "group.protocol": library.removeprefix("librdkafka-")})
    consumer.subscribe([topic])
    while True:
        if (message := consumer.poll(1)) is not None and not message.error():
            print(message.value().decode(), flush=True)
