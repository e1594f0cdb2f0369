package io.tidelog.controller;

import io.tidelog.common.Scheduler;
import io.tidelog.controller.client.ViewFreshness;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Reader;
import io.tidelog.metadata.model.Wal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The versions that brokers and readers have reported in one term. A node serves from its view
 * while its last poll is recent, and then while its WAL is not fenced, or as a reader while it
 * equals a broker's. Confined to the state's scheduler.
 */
final class ViewVersions {
  private record Poll(long knownVersion, long timeNs) {}

  private final Scheduler scheduler;
  private final long termStartTimeNs;
  private final Map<Integer, Poll> pollsByNodeId = new HashMap<>();

  ViewVersions(Scheduler scheduler) {
    this.scheduler = scheduler;
    termStartTimeNs = scheduler.getTimeNs();
  }

  void recordPoll(int nodeId, long knownVersion) {
    pollsByNodeId.put(nodeId, new Poll(knownVersion, scheduler.getTimeNs()));
  }

  /** Describes everything that may still serve clients from a view without {@code version}. */
  List<String> listStaleViews(long version, Collection<Broker> brokers, Collection<Wal> wals) {
    Set<Integer> nodeIds = new TreeSet<>();
    brokers.stream().filter(Broker::isRunning).map(Broker::brokerId).forEach(nodeIds::add);
    pollsByNodeId
        .entrySet()
        .removeIf(poll -> !nodeIds.contains(poll.getKey()) && !isRecent(poll.getValue().timeNs()));
    nodeIds.addAll(pollsByNodeId.keySet());
    List<String> holders = new ArrayList<>();
    for (int nodeId : nodeIds) {
      Poll poll = pollsByNodeId.get(nodeId);
      if (poll == null || poll.knownVersion() < version) {
        holders.add(
            nodeId < Reader.FIRST_NODE_ID
                ? "broker " + nodeId
                : "reader " + (nodeId - Reader.FIRST_NODE_ID));
      }
    }
    wals.stream()
        .filter(Wal::awaitsRecovery)
        .forEach(wal -> holders.add("the former writer of WAL " + wal.walEpoch()));
    if (isRecent(termStartTimeNs)) {
      holders.add("nodes that have polled only the previous leader");
    }
    return holders;
  }

  private boolean isRecent(long timeNs) {
    return scheduler.getTimeNs() - timeNs < ViewFreshness.MAX_POLL_AGE_NS;
  }
}
