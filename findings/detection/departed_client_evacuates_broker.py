#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Two client machines share a NAT address. One writes to broker 0 and loses power; the other writes to brokers 1 and 2.
# A third host writes to all brokers throughout. In the control, the first client's process is killed on a running machine.
from detection_support import *


def reproduce_bug(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory)
    create_topic(cluster, "devices", 3)
    load = SteadyLoad(cluster)
    run_command("ip", "netns", "add", "device")
    run_on_host(OTHER_CLIENTS, """
        ip link add name inside up type veth peer name eth0 netns device
        ip address add 10.79.0.1/24 dev inside
        echo 1 > /proc/sys/net/ipv4/ip_forward
        nft 'table ip nat { chain out { type nat hook postrouting priority 100; ip saddr 10.79.0.2 masquerade; }; }'""")
    run_on_host("device", "ip link set eth0 up; ip address add 10.79.0.2/24 dev eth0; ip route add default via 10.79.0.1")
    time.sleep(8)
    partitions = {partition.leader: partition.id
                  for partition in load.producer.list_topics("devices", 10).topics["devices"].partitions.values()}
    device = start_program("device", PRODUCER_PROGRAM, cluster.get_kafka_address("broker-0"), "devices", 0.25, partitions[0])
    start_program(OTHER_CLIENTS, PRODUCER_PROGRAM, cluster.get_kafka_address("broker-1"), "devices", 0.25,
                  partitions[1], partitions[2])
    time.sleep(8)
    assert not list_evacuated_ids(cluster) and cluster.addresses[OTHER_CLIENTS] in run_on_host("broker-0", "ss -tn")
    if not is_control:
        run_on_host("device", "ip link set eth0 down")
    device.kill()
    if wait_until(lambda: list_evacuated_ids(cluster), 25):
        time.sleep(3)
    evacuated_ids = list_evacuated_ids(cluster)
    return bool(evacuated_ids), f"{evacuated_ids=} max_stall_seconds={load.max_stall_seconds:.1f} {list_weight_changes(cluster)}"


run_reproduction(reproduce_bug)
