"""As wide_sender.cjs, with kafka-python."""
import sys

from kafka import KafkaProducer

producer = KafkaProducer(bootstrap_servers=sys.argv[2], enable_idempotence=True, linger_ms=300, compression_type="gzip")
for line in sys.stdin:
    key = line.strip().encode()
    futures = [producer.send("events", key.ljust(200), key, partition=index) for index in range(int(sys.argv[3]))]
    producer.flush()
    errors = [future.exception for future in futures if future.failed()]
    print(len(errors), *map(repr, errors[-1:]), flush=True)
