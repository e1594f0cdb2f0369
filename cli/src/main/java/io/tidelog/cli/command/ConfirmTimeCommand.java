package io.tidelog.cli.command;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.metadata.protocol.OperatorCommand;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Steps the cluster's expiry time to the present. */
@Command(
    name = "confirm-time",
    description = "Confirms that the nodes' clocks are right, after a long stop or a clock step.",
    footer = "%nRecords and offsets whose retention has ended by that time are then deleted.")
public final class ConfirmTimeCommand implements Runnable {
  /** How long to wait until a new controller leader has the clocks of all nodes. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);

  @Mixin private TargetOptions target = new TargetOptions();

  @Option(
      names = "--time",
      paramLabel = "INSTANT",
      description =
          "The present time, such as 2027-01-11T08:30:00Z. The nodes' clocks must be within an hour of it. Default: this machine's time.")
  private @Nullable Instant time;

  @Override
  public void run() {
    try (var admin = new ClusterAdmin(target.loadRunningClusterSettings())) {
      long timeMs = (time == null ? Instant.now() : time).toEpochMilli();
      long stepMs =
          admin
              .submitCommand(
                  new OperatorCommand.ConfirmTime(timeMs),
                  REPORT_TIMEOUT,
                  () -> {},
                  System.err::println)
              .value();
      System.out.printf(
          "The expiry time moved %s by %d s.%n",
          stepMs < 0 ? "back" : "forward", TimeUnit.MILLISECONDS.toSeconds(Math.abs(stepMs)));
    }
  }
}
