"""Lists the groups repeatedly for each line of its input, and prints the last call's error. Arguments: BOOTSTRAP."""

import sys
import time

from kafka import KafkaAdminClient
from kafka.errors import KafkaError

CALL_COUNT = 10
METADATA_MAX_AGE_MS = 200

admin = KafkaAdminClient(
    bootstrap_servers=sys.argv[1], api_version_auto_timeout_ms=60_000, metadata_max_age_ms=METADATA_MAX_AGE_MS
)
for line in sys.stdin:
    for _ in range(CALL_COUNT):
        # Each call refreshes the brokers for the next one.
        time.sleep(METADATA_MAX_AGE_MS / 1000)
        try:
            admin.list_consumer_groups()
            last_error = None
        except KafkaError as error:
            last_error = error
    print(f"step={int(line)} error={last_error!r}", flush=True)
    print(f"completed={int(line)}", flush=True)
