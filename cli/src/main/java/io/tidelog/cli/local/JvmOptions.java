package io.tidelog.cli.local;

import io.tidelog.broker.BrokerMemory;
import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.cli.config.Role;
import io.tidelog.common.settings.Settings;
import java.util.ArrayList;
import java.util.List;

/** The JVM options of each role. */
public final class JvmOptions {

  /** Half is the smallest young generation, whose survivors a pause may all have to copy. */
  private static final long MAX_INITIAL_HEAP_MIB = 512;

  /** See journal/decisions/controller-idle-cost.md. */
  private static final List<String> CONTROLLER_OPTIONS =
      List.of(
          "-Xmx2g",
          // Its thread wakes up 20 times a second, and a controller modifies few old objects.
          "-XX:-G1UseConcRefinement",
          // Periodic code would be interpreted for minutes, and then optimized for more CPU
          // time than that saves. Loops over partitions reach the optimizing compiler as before.
          "-XX:Tier0InvokeNotifyFreqLog=4",
          "-XX:Tier3InvocationThreshold=16",
          "-XX:Tier3MinInvocationThreshold=8",
          "-XX:Tier3CompileThreshold=200",
          "-XX:Tier4InvocationThreshold=100000",
          "-XX:Tier4MinInvocationThreshold=20000",
          "-XX:Tier4CompileThreshold=300000");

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
          case BROKER, READER -> listBrokerOptions(settings);
          case CONTROLLER -> CONTROLLER_OPTIONS;
          case VOLUME_SERVICE, OBJECT_SERVICE -> List.of("-Xmx1g", "-XX:MaxDirectMemorySize=4g");
        });
    options.addAll(settings.getValue(ProcessSettings.JVM_OPTIONS));
    return options;
  }

  /** See journal/decisions/broker-collector.md. */
  private static List<String> listBrokerOptions(Settings settings) {
    var memory = new BrokerMemory(settings);
    long heapMib = memory.getHeapBytes() >> 20;
    List<String> options = new ArrayList<>();
    // A network thread wakes up with cold caches, so a TLB miss of code or heap is costly.
    options.add("-XX:+UseTransparentHugePages");
    // Callers would each compile a copy of medium-sized methods
    // (journal/decisions/cpu-roofline.md).
    options.add("-XX:InlineSmallCode=1000");
    // A pause delays every request, so there are few, and they use more threads.
    options.add("-XX:ParallelGCThreads=" + Math.min(4, Runtime.getRuntime().availableProcessors()));
    // Collections are seconds apart, so a survivor is long-lived, and each pause would copy it
    // again.
    options.add("-XX:MaxTenuringThreshold=1");
    // The classes of a first replay would otherwise start a marking cycle, with three pauses.
    options.add("-XX:MetaspaceSize=256m");
    // The JVM would refuse an initial size above the operator's own limit.
    if (settings.getValue(ProcessSettings.JVM_OPTIONS).stream()
        .noneMatch(option -> option.startsWith("-Xmx"))) {
      long initialMib = Math.min(heapMib / 4, MAX_INITIAL_HEAP_MIB);
      options.add("-Xms" + initialMib + "m");
      options.add("-XX:NewSize=" + initialMib / 2 + "m");
    }
    options.add("-Xmx" + heapMib + "m");
    // Netty would keep two idle chunks of up to 8 MiB for each core, whatever memory.bytes is.
    options.add(
        "-Dio.netty.allocator.chunkReuseQueueCapacity="
            + Math.max(4, (memory.getDirectBytes() / 16) >> 23));
    options.add("-XX:MaxDirectMemorySize=" + memory.getDirectBytes());
    return options;
  }
}
