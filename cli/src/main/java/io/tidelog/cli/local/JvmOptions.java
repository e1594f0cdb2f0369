package io.tidelog.cli.local;

import io.tidelog.broker.BrokerMemory;
import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.cli.config.Role;
import io.tidelog.common.settings.Settings;
import java.util.ArrayList;
import java.util.List;

/** The JVM options of each role. */
public final class JvmOptions {

  /**
   * G1's pauses would delay more than 1% of the acknowledgements. See
   * journal/decisions/data-path.md.
   */
  private static final List<String> BROKER_COLLECTOR_OPTIONS =
      List.of("-XX:+UseZGC", "-XX:-ZProactive");

  private JvmOptions() {}

  public static List<String> listOptions(Role role, Settings settings) {
    List<String> options = new ArrayList<>(StartupCache.SHARED_OPTIONS);
    options.addAll(
        role == Role.BROKER
            ? BROKER_COLLECTOR_OPTIONS
            : List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=10"));
    options.addAll((role == Role.BROKER ? StartupCache.ZGC : StartupCache.G1).getOptions());
    options.addAll(
        List.of(
            // Thread counts that follow the core count waste CPU on these small heaps.
            "-XX:ParallelGCThreads=2",
            "-XX:ConcGCThreads=1",
            "-XX:CICompilerCount=2",
            "-XX:+ExitOnOutOfMemoryError",
            // The statistics file is memory-mapped, so a busy disk would stall safepoints.
            "-XX:+PerfDisableSharedMem",
            "-Dio.netty.leakDetection.level=disabled",
            "-Xms96m"));
    options.addAll(
        switch (role) {
          case BROKER -> listMemoryOptions(new BrokerMemory(settings));
          case CONTROLLER -> List.of("-Xmx2g");
          case VOLUME_SERVICE, OBJECT_SERVICE -> List.of("-Xmx1g", "-XX:MaxDirectMemorySize=4g");
        });
    options.addAll(settings.getValue(ProcessSettings.JVM_OPTIONS));
    return options;
  }

  private static List<String> listMemoryOptions(BrokerMemory memory) {
    return List.of(
        "-Xmx" + (memory.getHeapBytes() >> 20) + "m",
        "-XX:MaxDirectMemorySize=" + memory.getDirectBytes());
  }
}
