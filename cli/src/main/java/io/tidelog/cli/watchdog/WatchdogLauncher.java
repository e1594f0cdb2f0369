package io.tidelog.cli.watchdog;

import io.tidelog.cli.local.JavaCommand;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.BrokerProbes;
import io.tidelog.controller.supervisor.SupervisorSettings;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The broker's side of its {@link Watchdog}: starts the process and sends it heartbeats. */
public final class WatchdogLauncher {
  private static final Logger LOG = LoggerFactory.getLogger(WatchdogLauncher.class);
  private static final long RESTART_DELAY_MS = 5000;
  private static final List<String> JVM_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "-XX:TieredStopAtLevel=1",
          "-XX:CICompilerCount=1",
          "-XX:+UseSerialGC",
          "-XX:-UsePerfData",
          "-Xms2m",
          "-Xmx32m");

  private WatchdogLauncher() {}

  /** Keeps a watchdog running until this process exits. Its timeout equals that of a takeover. */
  public static void startWatchdog(Settings settings) {
    long timeoutMs =
        settings.getValue(SupervisorSettings.SUSPICION_TIMEOUT_MS) + BrokerProbes.PING_TIMEOUT_MS;
    var builder =
        new ProcessBuilder(
                JavaCommand.createCommand(
                    Watchdog.class.getName(),
                    JVM_OPTIONS,
                    List.of(
                        Long.toString(ProcessHandle.current().pid()), Long.toString(timeoutMs))))
            .directory(new File("/"))
            .redirectOutput(Redirect.INHERIT)
            .redirectError(Redirect.INHERIT);
    // An agent or a collector that these variables select is meant for the broker.
    List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS")
        .forEach(builder.environment()::remove);
    // The kernel kills the watchdog when the thread that started it ends.
    Thread.ofPlatform().name("watchdog").daemon().start(() -> superviseProcess(builder));
  }

  private static void superviseProcess(ProcessBuilder builder) {
    try {
      while (true) {
        Process process = builder.start();
        ProcessSockets.allowAccess(process.pid());
        sendHeartbeats(process);
        int exitCode = process.waitFor();
        if (exitCode == Watchdog.NO_ACCESS_EXIT_CODE) {
          return;
        }
        LOG.warn("The watchdog ended with exitCode={}, and is started again", exitCode);
        Thread.sleep(RESTART_DELAY_MS);
      }
    } catch (IOException | InterruptedException e) {
      LOG.warn(
          "Cannot run the watchdog; clients wait for their timeouts if this broker freezes", e);
    }
  }

  /** Returns once {@code process} has closed its standard input. */
  private static void sendHeartbeats(Process process) throws InterruptedException {
    try (OutputStream pipe = process.getOutputStream()) {
      while (true) {
        pipe.write(0);
        pipe.flush();
        Thread.sleep(Watchdog.HEARTBEAT_INTERVAL_MS);
      }
    } catch (IOException e) {
      LOG.debug("The watchdog's pipe is closed", e);
    }
  }
}
