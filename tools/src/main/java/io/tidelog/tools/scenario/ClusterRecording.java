package io.tidelog.tools.scenario;

import io.tidelog.cloud.s3.ObjectUsage;
import io.tidelog.metadata.model.ClusterStatus;
import java.util.List;
import java.util.Map;

/**
 * What the operator part saw, which is also its JSON form.
 *
 * @param failures the steps that failed
 */
record ClusterRecording(
    Plan plan, List<Sample> samples, List<ClusterStatus.Event> events, List<String> failures) {
  /**
   * The cluster in one second.
   *
   * @param brokerCounters by metric name, the sum over all brokers that have ever run
   * @param leaderId the controller leader, or -1
   * @param roundTripsMs the times of this second's TCP handshakes with brokers
   */
  record Sample(
      long wallTimeMs,
      int brokerCount,
      int desiredBrokerCount,
      int unavailablePartitionCount,
      int movingPartitionCount,
      long maxUnuploadedBytes,
      long maxBrokerBytesInPerSecond,
      long maxBrokerResidentBytes,
      Map<String, Double> brokerCounters,
      int leaderId,
      Map<Integer, Double> cpuSecondsByController,
      long leaderResidentBytes,
      ObjectUsage objectUsage,
      List<Double> roundTripsMs) {}
}
