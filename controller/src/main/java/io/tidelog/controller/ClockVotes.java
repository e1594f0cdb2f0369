package io.tidelog.controller;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.ClockQuery.TimeBounds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The reported wall times, with one vote for each host. A default host.id identifies a node, not
 * its host, and a host may run a controller and a broker. Such a pair therefore shares a vote
 * unless its times or its kernels differ.
 */
final class ClockVotes {
  /** This many clocks outvote a wrong one in either direction. */
  private static final int SUFFICIENT_HOST_COUNT = 3;

  private static final Pattern DEFAULT_CONTROLLER_HOST_ID = Pattern.compile("controller-\\d+");
  private static final Pattern DEFAULT_BROKER_HOST_ID = Pattern.compile("broker-\\d+");

  private final List<TimeBounds> votes = new ArrayList<>();
  private final int minHostCount;

  ClockVotes(Map<String, TimeBounds> timesByHostId, Map<String, KernelIdentity> kernelsByHostId) {
    List<KernelIdentity> controllerKernels =
        listKernels(kernelsByHostId, DEFAULT_CONTROLLER_HOST_ID);
    List<KernelIdentity> brokerKernels = listKernels(kernelsByHostId, DEFAULT_BROKER_HOST_ID);
    List<TimeBounds> controllerTimes = new ArrayList<>();
    List<TimeBounds> brokerTimes = new ArrayList<>();
    for (Map.Entry<String, TimeBounds> entry : timesByHostId.entrySet()) {
      KernelIdentity kernel = requireNonNull(kernelsByHostId.get(entry.getKey()));
      if (DEFAULT_CONTROLLER_HOST_ID.matcher(entry.getKey()).matches()
          && mayShareHost(kernel, brokerKernels)) {
        controllerTimes.add(entry.getValue());
      } else if (DEFAULT_BROKER_HOST_ID.matcher(entry.getKey()).matches()
          && mayShareHost(kernel, controllerKernels)) {
        brokerTimes.add(entry.getValue());
      } else {
        votes.add(entry.getValue());
      }
    }
    minHostCount = votes.size() + Math.max(controllerTimes.size(), brokerTimes.size());
    for (TimeBounds controllerTime : controllerTimes) {
      TimeBounds brokerTime =
          brokerTimes.stream()
              .min(Comparator.comparingLong(time -> computeSkewMs(time, controllerTime)))
              .orElse(null);
      if (brokerTime != null && isSameTime(brokerTime, controllerTime)) {
        brokerTimes.remove(brokerTime);
        votes.add(controllerTime.mergeBounds(brokerTime));
      } else {
        votes.add(controllerTime);
      }
    }
    votes.addAll(brokerTimes);
  }

  int getVoteCount() {
    return votes.size();
  }

  /** Returns the fewest hosts that can run the reporting nodes, whatever their times. */
  int getMinHostCount() {
    return minHostCount;
  }

  /** Returns whether one host's wrong clock cannot determine the medians. */
  boolean hasMajority() {
    if (minHostCount >= SUFFICIENT_HOST_COUNT) {
      return true;
    }
    // After a step, a host has two different votes until both of its nodes have reported again.
    TimeBounds medians = computeMedians();
    return votes.size() >= SUFFICIENT_HOST_COUNT
        && votes.stream().filter(vote -> isSameTime(vote, medians)).count() > 1;
  }

  TimeBounds computeMedians() {
    return new TimeBounds(
        votes.stream().mapToLong(TimeBounds::lowerMs).sorted().toArray()[(votes.size() - 1) / 2],
        votes.stream().mapToLong(TimeBounds::upperMs).sorted().toArray()[votes.size() / 2]);
  }

  TimeBounds computeRange() {
    return votes.stream().reduce(TimeBounds::mergeBounds).orElseThrow();
  }

  private static List<KernelIdentity> listKernels(
      Map<String, KernelIdentity> kernelsByHostId, Pattern hostIdPattern) {
    return kernelsByHostId.entrySet().stream()
        .filter(entry -> hostIdPattern.matcher(entry.getKey()).matches())
        .map(Map.Entry::getValue)
        .toList();
  }

  private static boolean mayShareHost(KernelIdentity kernel, List<KernelIdentity> otherKernels) {
    return otherKernels.stream().anyMatch(kernel::mayBeSameKernel);
  }

  /** Returns whether the delay of a report can explain the difference. */
  private static boolean isSameTime(TimeBounds first, TimeBounds second) {
    return computeSkewMs(first, second) <= ClockQuery.MAX_DELAY_MS;
  }

  private static long computeSkewMs(TimeBounds first, TimeBounds second) {
    return Math.abs(first.upperMs() - second.upperMs());
  }
}
