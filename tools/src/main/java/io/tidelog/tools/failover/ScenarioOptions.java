package io.tidelog.tools.failover;

import io.tidelog.common.settings.ConfigurationException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The size of a scenario's cluster and event, as a picocli mixin. */
final class ScenarioOptions {
  @Option(
      names = "--brokers",
      paramLabel = "N",
      description = "The brokers before the event, except draining ones. Default: ${DEFAULT-VALUE}")
  int brokerCount = 4;

  @Option(
      names = "--victim-partitions",
      paramLabel = "N",
      description =
          "The loaded partitions of the broker that fails. It also coordinates every group. Default: ${DEFAULT-VALUE}")
  int victimPartitionCount = 500;

  @Option(
      names = "--draining",
      paramLabel = "N",
      description = "Further brokers, which are draining when a broker fails. Default: 0")
  int drainingCount;

  @Option(
      names = "--backlog-mb",
      paramLabel = "MB",
      description =
          "Data that the failing broker has not uploaded, and that is read back afterwards. Default: 0")
  int backlogMb;

  @Option(
      names = "--idle-partitions",
      paramLabel = "N",
      description = "Further partitions without traffic, on the brokers that stay. Default: 0")
  int idlePartitionCount;

  @Option(
      names = "--idle-on-victim",
      description =
          "Creates the idle partitions on the failing broker instead, which loses them in the first run.")
  boolean idleOnVictim;

  @Option(
      names = "--idle-with-data",
      description =
          "Writes one batch to each idle partition, and gives the failing broker an even share of them in every run.")
  boolean idleWithData;

  @Option(
      names = "--with-leader",
      description = "For kill: the controller leader is killed at the same time.")
  boolean withLeader;

  @Option(
      names = "--with-brokers",
      paramLabel = "ID",
      split = ",",
      description =
          "For kill: these brokers are killed at the same time. Draining ones have the highest ids.")
  List<Integer> furtherVictimIds = List.of();

  @Option(
      names = "--initial-load-seconds",
      paramLabel = "SECONDS",
      description =
          "The load before the first run, during which the new JVMs compile their data path. Default: ${DEFAULT-VALUE}")
  int initialLoadSeconds = 10;

  @Option(
      names = "--object-store-down",
      description = "The object store is unavailable from before the event until its verification.")
  boolean objectStoreDown;

  @Option(
      names = "--bootstrap-all",
      description =
          "The clients list every broker in bootstrap.servers, instead of the shared port.")
  boolean bootstrapAll;

  @Option(
      names = "--haproxy",
      paramLabel = "FILE",
      description =
          "For cut-off: the clients connect through this HAProxy executable, which closes the connections of a silent broker.")
  @Nullable Path haproxy;

  @Option(
      names = "--peak-brokers",
      paramLabel = "N",
      description = "The size to which resize grows the fleet. Default: ${DEFAULT-VALUE}")
  int peakBrokerCount = 12;

  @Option(
      names = "--fault-seconds",
      paramLabel = "SECONDS",
      description =
          "The duration of a partial fault, after which the run measures the refill. Default: until 4 s after the evacuation, or 11 s with --all-nodes")
  int faultSeconds;

  @Option(
      names = "--all-nodes",
      description = "A partial fault affects every broker or volume service, instead of the last.")
  boolean allNodes;

  void validateOptions() {
    if (brokerCount < 2 || victimPartitionCount < 1) {
      throw new ConfigurationException(
          "--brokers must be at least 2, and --victim-partitions at least 1.");
    }
    if (drainingCount < 0 || backlogMb < 0 || idlePartitionCount < 0 || faultSeconds < 0) {
      throw new ConfigurationException(
          "--draining, --backlog-mb, --idle-partitions and --fault-seconds must not be negative.");
    }
    if (furtherVictimIds.stream().anyMatch(id -> id < 0 || id >= brokerCount + drainingCount)
        || IntStream.range(0, brokerCount - 1).allMatch(furtherVictimIds::contains)) {
      throw new ConfigurationException(
          "--with-brokers must list ids from 0 to "
              + (brokerCount + drainingCount - 1)
              + ", and omit one below "
              + (brokerCount - 1)
              + ".");
    }
  }
}
