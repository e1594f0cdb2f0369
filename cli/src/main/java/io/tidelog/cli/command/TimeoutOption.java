package io.tidelog.cli.command;

import io.tidelog.common.settings.ConfigurationException;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The option that limits how long an operation is awaited. */
public final class TimeoutOption {
  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "How long to wait for the cluster, which continues the operation afterwards. Default: ${DEFAULT-VALUE}")
  private int timeoutSeconds = 600;

  public Duration getTimeout() {
    if (timeoutSeconds < 1) {
      throw new ConfigurationException(
          "Invalid --timeout " + timeoutSeconds + ": expected at least 1.");
    }
    return Duration.ofSeconds(timeoutSeconds);
  }
}
