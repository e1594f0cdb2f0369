package io.tidelog.cli.local;

import io.tidelog.broker.BrokerMemory;
import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.cli.config.Role;
import io.tidelog.common.settings.Settings;
import java.util.ArrayList;
import java.util.List;

/** The JVM options of each role. */
public final class JvmOptions {

  private JvmOptions() {}

  public static List<String> listOptions(Role role, Settings settings) {
    List<String> options = new ArrayList<>(StartupCache.SHARED_OPTIONS);
    options.addAll(StartupCache.listOptions());
    options.addAll(
        List.of(
            StartupCache.COLLECTOR_OPTION,
            "-XX:MaxGCPauseMillis=10",
            // Thread counts that follow the core count waste CPU on these small heaps.
            "-XX:ParallelGCThreads=2",
            "-XX:ConcGCThreads=1",
            "-XX:CICompilerCount=2",
            "-XX:+ExitOnOutOfMemoryError",
            // The statistics file is memory-mapped, so a busy disk would stall safepoints.
            "-XX:+PerfDisableSharedMem",
            // Otherwise a thread wakes up four times a second, even when the node is idle.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:AsyncDeflationInterval=0",
            "-Dio.netty.leakDetection.level=disabled",
            "-Xms96m"));
    options.addAll(
        switch (role) {
          case BROKER -> listBrokerOptions(new BrokerMemory(settings));
          case CONTROLLER -> List.of("-Xmx2g");
          case VOLUME_SERVICE, OBJECT_SERVICE -> List.of("-Xmx1g", "-XX:MaxDirectMemorySize=4g");
        });
    options.addAll(settings.getValue(ProcessSettings.JVM_OPTIONS));
    return options;
  }

  /** See journal/decisions/broker-collector.md. */
  private static List<String> listBrokerOptions(BrokerMemory memory) {
    return List.of(
        // A network thread wakes up with cold caches, so a TLB miss of code or heap is costly.
        "-XX:+UseTransparentHugePages",
        // A pause delays every request, so there are few, and they use more threads.
        "-Xms160m",
        "-XX:NewSize=64m",
        "-XX:ParallelGCThreads=" + Math.min(4, Runtime.getRuntime().availableProcessors()),
        "-Xmx" + (memory.getHeapBytes() >> 20) + "m",
        "-XX:MaxDirectMemorySize=" + memory.getDirectBytes());
  }
}
