package io.tidelog.tools.bench.control;

import static io.tidelog.cli.config.OptionChecks.checkRange;

import java.util.List;
import picocli.CommandLine.Option;

/** The options of {@link ControlBenchCommand}. */
public final class ControlOptions {
  /** A group of related measurements. */
  public enum Scenario {
    TRANSACTIONS,
    OFFSETS,
    TOPICS
  }

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      split = ",",
      description =
          "transactions: transactional commits. offsets: offset commits. topics: topic creation,"
              + " full Metadata, group rebalances and topic deletion. Default: all")
  List<Scenario> scenarios = List.of(Scenario.values());

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description =
          "The measured time of each commit scenario, after a warm-up of the same length."
              + " Default: ${DEFAULT-VALUE}")
  int durationSeconds = 15;

  @Option(
      names = "--transaction-rate",
      paramLabel = "N",
      description = "Transactions per second. Default: ${DEFAULT-VALUE}")
  int transactionRate = 500;

  @Option(
      names = "--commit-rate",
      paramLabel = "N",
      description = "Offset commits per second. Default: ${DEFAULT-VALUE}")
  int commitRate = 5000;

  @Option(
      names = "--committers",
      paramLabel = "N",
      description = "Transactional producers, or committing groups. Default: ${DEFAULT-VALUE}")
  int committerCount = 64;

  @Option(names = "--topics", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}")
  int topicCount = 1500;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Partitions of all topics together. Default: ${DEFAULT-VALUE}")
  int partitionCount = 40_000;

  @Option(
      names = "--metadata-clients",
      paramLabel = "N",
      description = "Connections that request full Metadata at once. Default: ${DEFAULT-VALUE}")
  int metadataClientCount = 1000;

  @Option(
      names = "--members",
      paramLabel = "N",
      description = "Members of the group that rebalances. Default: ${DEFAULT-VALUE}")
  int memberCount = 10;

  void validateValues() {
    checkRange("--duration", durationSeconds, 1, 3600);
    checkRange("--transaction-rate", transactionRate, 1, 1_000_000);
    checkRange("--commit-rate", commitRate, 1, 1_000_000);
    checkRange("--committers", committerCount, 1, 1000);
    checkRange("--topics", topicCount, 1, 100_000);
    checkRange("--partitions", partitionCount, topicCount, 1_000_000);
    checkRange("--metadata-clients", metadataClientCount, 1, 10_000);
    checkRange("--members", memberCount, 2, 1000);
  }
}
