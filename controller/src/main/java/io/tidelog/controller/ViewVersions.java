package io.tidelog.controller;

import io.tidelog.common.Scheduler;
import io.tidelog.controller.client.ViewFreshness;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Reader;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.Command;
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
 * equals a broker's. A reader relies on such a comparison, and a broker on a fence read, for {@link
 * ViewFreshness#MAX_CHECK_AGE_NS}. Confined to the state's scheduler.
 */
final class ViewVersions {
  /** From {@code effectiveTimeNs}, no reader relies on an older view of the polling node. */
  private record Poll(long knownVersion, long timeNs, long effectiveTimeNs) {}

  /** A broker may confirm a reader's view at the end of its poll's validity. */
  private static final long POLL_TIMEOUT_NS =
      ViewFreshness.MAX_POLL_AGE_NS + ViewFreshness.MAX_CHECK_AGE_NS;

  /** The former writer may confirm a reader's view at the end of its fence read's validity. */
  private static final long FENCE_DELAY_NS = 2 * ViewFreshness.MAX_CHECK_AGE_NS;

  private final Scheduler scheduler;
  private final long termStartTimeNs;

  /** Each node's latest effective poll, and the later ones. */
  private final Map<Integer, List<Poll>> pollsByNodeId = new HashMap<>();

  private final Map<Long, Long> fenceTimesNsByWalEpoch = new HashMap<>();

  ViewVersions(Scheduler scheduler) {
    this.scheduler = scheduler;
    termStartTimeNs = scheduler.getTimeNs();
  }

  void recordPoll(int nodeId, long knownVersion, boolean hasRecentViewCheck) {
    long nowNs = scheduler.getTimeNs();
    List<Poll> polls = pollsByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>());
    polls.add(
        new Poll(
            knownVersion,
            nowNs,
            nowNs + (hasRecentViewCheck ? ViewFreshness.MAX_CHECK_AGE_NS : 0)));
    polls.subList(0, Math.max(0, findLastEffectiveIndex(polls))).clear();
  }

  void onCommandApplied(Command command) {
    if (command instanceof BrokerCommand.CommitWalEnd end) {
      removeExpiredFences();
      fenceTimesNsByWalEpoch.put(end.walEpoch(), scheduler.getTimeNs());
    }
  }

  /** Describes everything that may still serve clients from a view without {@code version}. */
  List<String> listStaleViews(long version, Collection<Broker> brokers, Collection<Wal> wals) {
    Set<Integer> nodeIds = new TreeSet<>();
    brokers.stream().filter(Broker::isRunning).map(Broker::brokerId).forEach(nodeIds::add);
    pollsByNodeId
        .entrySet()
        .removeIf(
            polls ->
                !nodeIds.contains(polls.getKey())
                    && !isRecent(polls.getValue().getLast().timeNs()));
    nodeIds.addAll(pollsByNodeId.keySet());
    List<String> holders = new ArrayList<>();
    for (int nodeId : nodeIds) {
      List<Poll> polls = pollsByNodeId.getOrDefault(nodeId, List.of());
      int index = findLastEffectiveIndex(polls);
      if (index < 0 || polls.get(index).knownVersion() < version) {
        holders.add(
            nodeId < Reader.FIRST_NODE_ID
                ? "broker " + nodeId
                : "reader " + (nodeId - Reader.FIRST_NODE_ID));
      }
    }
    removeExpiredFences();
    Set<Long> walEpochs = new TreeSet<>(fenceTimesNsByWalEpoch.keySet());
    wals.stream().filter(Wal::awaitsRecovery).map(Wal::walEpoch).forEach(walEpochs::add);
    walEpochs.forEach(walEpoch -> holders.add("the former writer of WAL " + walEpoch));
    if (isRecent(termStartTimeNs)) {
      holders.add("nodes that have polled only the previous leader");
    }
    return holders;
  }

  /** Returns -1 if no poll is effective yet. */
  private int findLastEffectiveIndex(List<Poll> polls) {
    long nowNs = scheduler.getTimeNs();
    int index = polls.size() - 1;
    while (index >= 0 && nowNs - polls.get(index).effectiveTimeNs() < 0) {
      index--;
    }
    return index;
  }

  private void removeExpiredFences() {
    long nowNs = scheduler.getTimeNs();
    fenceTimesNsByWalEpoch.values().removeIf(timeNs -> nowNs - timeNs >= FENCE_DELAY_NS);
  }

  private boolean isRecent(long timeNs) {
    return scheduler.getTimeNs() - timeNs < POLL_TIMEOUT_NS;
  }
}
