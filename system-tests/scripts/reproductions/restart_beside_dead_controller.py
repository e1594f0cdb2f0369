# J36: after a restart of one of three controllers while another is down, the two elect no leader. The control has no restart.
from support import create_topic, run_reproduction, start_cluster


def reproduce_bug(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory, controller_count=3)
    stopped_node, restarted_node = sorted(set(cluster.controllers) - {cluster.find_leader()})
    cluster.kill_node(stopped_node)
    assert create_topic(cluster, "before") is None, "Two controllers did not create a topic before the restart"
    if not is_control:
        cluster.kill_node(restarted_node)
        cluster.start_node(restarted_node)
    error = create_topic(cluster, "after")
    assert cluster.processes[restarted_node].poll() is None, f"node={restarted_node} exited"
    return error is not None, f"With two of three controllers running, CreateTopics ended with error={error}"


run_reproduction(reproduce_bug)
