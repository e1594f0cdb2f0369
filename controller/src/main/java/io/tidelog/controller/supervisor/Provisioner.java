package io.tidelog.controller.supervisor;

import io.tidelog.common.settings.Settings;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Starts or drains brokers. */
public interface Provisioner {
  /** Leaves the fleet to an operator, or to a system that reads the published metric. */
  Provisioner NONE = _ -> CompletableFuture.completedFuture(null);

  /** Brings the number of ACTIVE brokers to {@code brokerCount}. Must not block. */
  CompletableFuture<Void> resizeFleet(int brokerCount);

  /** Validates the supervisor's settings, and returns the provisioner that they configure. */
  static Provisioner fromSettings(Settings settings) {
    SupervisorSettings.validateSettings(settings);
    List<String> command = settings.getValue(SupervisorSettings.PROVISIONER_COMMAND);
    return command.isEmpty() ? NONE : new CommandProvisioner(command);
  }
}
