#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# switchover-4: a last record arrives while check-copy finishes. The whole switch then runs with stopped producers.
# A group that has not read that record must receive it on Tidelog. --control writes it after the first check-copy has exited.
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import ConsumerGroupState
from switchover_support import *


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        create_topic(source)
        producer, admin = Producer(create_config(source)), AdminClient(create_config(source))
        producer.list_topics(TOPIC, 30)
        produce_values(source, range(100))
        consume_until(source, "99")
        mirror = start_mirroring(migration)
        assert wait_until(lambda: get_committed_offset(target) >= 100, 120), "The group's position was not copied"
        transitions = {}

        def has_temporary_group_finished():
            """check-copy's temporary group is the only one that is empty, has a member, and is empty again."""
            for group in admin.list_consumer_groups().result().valid:
                states = transitions.setdefault(group.group_id, [])
                if states[-1:] != [group.state == ConsumerGroupState.EMPTY]:
                    states.append(group.state == ConsumerGroupState.EMPTY)
            return any(states == [True, False, True] and re.search(r"\d{6}", name) for name, states in transitions.items())

        with ThreadPoolExecutor() as executor:
            check = executor.submit(wait_for_copy, migration)
            assert wait_until(has_temporary_group_finished, 120, 0.05), "check-copy's temporary group was not seen"
            if is_control:
                check.result()
            producer.produce(TOPIC, "late")
            assert producer.flush(30) == 0, "The record was not acknowledged"
            check.result()
        if not run_switch(migration, mirror):
            return 0, "add-missing-offsets refused the group"
        assert any(message.value() == b"late" for message in read_topic(target, TOPIC, 1)), "The late record was not copied"
        produce_values(target, ["new"])
        values = consume_until(target, "new")
        return int("late" not in values), f"Expected ['late', 'new'], and the group received {values[-3:]}"


run_script(run_scenario)
