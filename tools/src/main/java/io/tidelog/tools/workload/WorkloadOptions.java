package io.tidelog.tools.workload;

import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.tools.client.Librdkafka;
import picocli.CommandLine.Option;

/** The command-line options of a checked workload. */
public final class WorkloadOptions {
  @Option(
      names = "--seed",
      defaultValue = "1",
      description = "The seed of all random choices (default: ${DEFAULT-VALUE}).")
  private long seed;

  @Option(
      names = "--rate",
      paramLabel = "RECORDS",
      defaultValue = "1000",
      description = "Records per second, besides transactions (default: ${DEFAULT-VALUE}).")
  private int recordsPerSecond;

  @Option(
      names = "--librdkafka",
      paramLabel = "FILE",
      defaultValue = "librdkafka.so.1",
      description = "The shared library (default: ${DEFAULT-VALUE}).")
  private String librdkafkaFile = "";

  public long getSeed() {
    return seed;
  }

  int getRecordsPerSecond() {
    return recordsPerSecond;
  }

  /** Throws ConfigurationException if an option is unusable. */
  public void validateOptions() {
    if (recordsPerSecond < 10 || recordsPerSecond > 100_000) {
      throw new ConfigurationException(
          "Invalid --rate " + recordsPerSecond + ": expected 10 to 100000.");
    }
    var _ = loadLibrdkafka();
  }

  Librdkafka loadLibrdkafka() {
    return new Librdkafka(librdkafkaFile);
  }
}
