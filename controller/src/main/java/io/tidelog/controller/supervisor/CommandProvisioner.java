package io.tidelog.controller.supervisor;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a program with the desired broker count as its last argument. */
final class CommandProvisioner implements Provisioner {
  private static final Logger LOG = LoggerFactory.getLogger(CommandProvisioner.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private final List<String> command;

  CommandProvisioner(List<String> command) {
    this.command = command;
  }

  @Override
  public CompletableFuture<Void> resizeFleet(int brokerCount) {
    List<String> arguments = new ArrayList<>(command);
    arguments.add(String.valueOf(brokerCount));
    LOG.info("Running the provisioner with brokerCount={}", brokerCount);
    return CompletableFuture.runAsync(() -> runProgram(arguments), Thread::startVirtualThread);
  }

  private static void runProgram(List<String> arguments) {
    try {
      Process process = new ProcessBuilder(arguments).inheritIO().start();
      if (!process.waitFor(TIMEOUT)) {
        process.destroyForcibly();
        throw new IOException(arguments.getFirst() + " did not exit within timeout=" + TIMEOUT);
      }
      if (process.exitValue() != 0) {
        throw new IOException(
            arguments.getFirst() + " failed with exitCode=" + process.exitValue());
      }
    } catch (IOException | InterruptedException e) {
      throw new CompletionException(e);
    }
  }
}
