"""Re-exports the support of ../interop, and runs the steps of docs/migration.md without further waits."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "interop"))
from switch_support import *


def run_step(migration, *arguments):
    result = migration.run_command(*arguments)
    print_line(f"{arguments} exited with {result.returncode}: {result.stdout[-300:]!r} {result.stderr[-200:] if result.returncode else ''}")
    return result.returncode == 0


def wait_for_copy(migration):
    assert wait_until(lambda: run_step(migration, "check-copy", TOPIC), 150), "check-copy did not succeed"


def stop_mirror(mirror):
    mirror.terminate()
    mirror.wait()


def recreate_topic(migration, partition_count):
    run_tool(migration, "topics", migration.source_bootstrap, "--delete", "--topic", TOPIC)
    create_topic(migration.source_bootstrap, partition_count)


def run_switch(migration, mirror):
    """Runs steps 2 to 4 for the last topic. Returns whether add-missing-offsets succeeded."""
    wait_for_copy(migration)
    stop_mirror(mirror)
    assert run_step(migration, "exclude-from-mirror", TOPIC, GROUP_ID), "exclude-from-mirror failed"
    return run_step(migration, "add-missing-offsets", GROUP_ID, TOPIC)


def consume_until(bootstrap, last_value):
    """Returns the values that GROUP_ID receives up to `last_value`. Closing the consumer commits its positions."""
    values = []
    with contextlib.closing(Consumer(create_config(bootstrap) | {"group.id": GROUP_ID, "auto.offset.reset": "earliest"})) as consumer:
        consumer.subscribe([TOPIC])
        while values[-1:] != [last_value]:
            message = consumer.poll(60)
            assert message is not None, f"{GROUP_ID} did not receive {last_value=} from {bootstrap}"
            if not message.error():
                values.append(message.value().decode())
    return values
