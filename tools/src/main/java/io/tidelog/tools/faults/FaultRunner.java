package io.tidelog.tools.faults;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.OptionChecks;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.tools.checker.Anomaly;
import io.tidelog.tools.checker.ClientTrace;
import io.tidelog.tools.checker.Event;
import io.tidelog.tools.client.Deadline;
import io.tidelog.tools.faults.FaultTestOptions.Profile;
import io.tidelog.tools.faults.FaultType.ActiveFault;
import io.tidelog.tools.workload.Workload;
import io.tidelog.tools.workload.WorkloadOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults in rounds. In each round one or more threads inject and heal faults independently,
 * so that faults occur singly and overlap. Between rounds every node must become ready and every
 * client must make progress, without help.
 */
final class FaultRunner {
  private static final Duration FAULT_FREE_DURATION = Duration.ofSeconds(12);
  private static final long ROUND_DURATION_NS = TimeUnit.SECONDS.toNanos(14);
  private static final List<Integer> THREAD_COUNTS = List.of(1, 2, 3, 4, 6, 8, 10);
  private static final int MIN_FAULT_DURATION_MS = 100;
  private static final int MAX_FAULT_DURATION_MS = 4000;

  /**
   * Beyond every timeout that ends a session, which one fault in {@link #SESSION_FAULT_PERIOD}
   * lasts.
   */
  private static final int SESSION_FAULT_DURATION_MS = 12_000;

  private static final int SESSION_FAULT_PERIOD = 60;

  /** The ordinary faults of a soak run. The others need all nodes, or stop every client. */
  private static final Pattern SOAK_FAULT_TYPES =
      Pattern.compile(
          "(kill|pause|restart) (broker|controller|volume-service)|power loss broker|kill volume-service with broker");

  private final SandboxCluster cluster;
  private final ClusterControl control;
  private final FaultTestOptions options;
  private final ClientTrace trace = new ClientTrace();
  private final NodeMonitor monitor;
  private final NetworkFaults networkFaults;
  private final ProcessFaults processFaults;
  private final ControllerDiskFaults diskFaults;
  private final ReplicaFaults replicaFaults;
  private final OwnershipChanges ownershipChanges;
  private final @Nullable ResourceSampler sampler;
  private final PrintWriter output;
  private final PrintWriter faultLog;
  private final AtomicInteger faultCount = new AtomicInteger();
  private volatile long roundEndNs;
  private volatile boolean hasFailedCommand;

  FaultRunner(
      SandboxCluster cluster,
      ClusterControl control,
      FaultTestOptions options,
      Path outputDirectory,
      PrintWriter output,
      PrintWriter faultLog) {
    this.cluster = cluster;
    this.control = control;
    this.options = options;
    this.output = output;
    this.faultLog = faultLog;
    // A restart would hide a leak.
    List<LocalNode> longLivedNodes =
        cluster.getNodes().stream().filter(node -> isSoak() && node.getId().id() == 0).toList();
    monitor = new NodeMonitor(cluster.getNodes(), longLivedNodes, trace);
    sampler =
        isSoak()
            ? new ResourceSampler(cluster, control, longLivedNodes, trace, outputDirectory)
            : null;
    networkFaults = new NetworkFaults(cluster);
    processFaults = new ProcessFaults(cluster, monitor, networkFaults);
    diskFaults = new ControllerDiskFaults(cluster, control, monitor);
    replicaFaults = new ReplicaFaults(cluster, monitor);
    ownershipChanges = new OwnershipChanges(cluster, control, monitor, trace);
  }

  private boolean isSoak() {
    return options.profile == Profile.SOAK;
  }

  /** Runs until both the fault count and the duration are reached, or progress ends. */
  ClientTrace runTest(WorkloadOptions workloadOptions) throws IOException, InterruptedException {
    List<FaultType> faultTypes = listFaultTypes();
    cluster.getCluster().startCluster();
    try (var monitorThread = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          monitorThread.scheduleWithFixedDelay(
              () -> runCommand("restarting a node", monitor::restartExitedNodes),
              0,
              200,
              TimeUnit.MILLISECONDS);
      BackgroundLoad load =
          options.profile.hasBackgroundLoad()
              ? new BackgroundLoad(cluster.getBootstrap(), isSoak() ? 5 : 20)
              : null;
      Workload workload =
          Workload.startWorkload(
              cluster.getBootstrap(), trace, workloadOptions, options.getMaxOutage());
      if (options.launcher == null) {
        workload.startShareGroups();
      }
      if (options.profile == Profile.AGED) {
        workload.startAgedClients(this::pauseOwnerOfDeletedTopic);
      }
      if (options.profile == Profile.FORWARDING) {
        workload.startForwardedClients(
            "home", cluster.joinAddresses(Role.BROKER, SandboxCluster.HOME_PORT));
        workload.startForwardedClients(
            "reader", cluster.joinAddresses(Role.READER, SandboxCluster.HOME_PORT));
        workload.startLateCommitProbes(cluster.listKafkaAddresses());
      }
      boolean recovered =
          waitForRecovery(workload)
              && runRounds(workload, faultTypes, new Random(workloadOptions.getSeed()));
      // With default settings, retention and compaction take minutes, and never leave brokers idle.
      boolean checksMaintenance = recovered && load == null;
      if (sampler != null) {
        output.print(sampler.reportGrowth());
      }
      if (load != null) {
        output.print(load.finishLoad(trace));
      }
      if (checksMaintenance) {
        workload.waitForCleanup();
      }
      workload.finishRun();
      if (checksMaintenance && options.launcher == null) {
        measureIdleMove();
      }
      if (recovered) {
        verifyObjects();
      }
      monitor.reportLoggedHalts();
    }
    return trace;
  }

  private List<FaultType> listFaultTypes() {
    // Retention by the clients' clock is promised only while at most one node's clock is wrong.
    var clockFaults = new ClockFaults(cluster, monitor, options.profile == Profile.AGED);
    List<FaultType> faultTypes =
        Stream.of(
                processFaults.listFaultTypes(),
                diskFaults.listFaultTypes(),
                replicaFaults.listFaultTypes(),
                networkFaults.listFaultTypes(),
                clockFaults.listFaultTypes(),
                new ServiceFaults(cluster, control, networkFaults, processFaults).listFaultTypes(),
                options.profile == Profile.FORWARDING
                    ? new ForwardingFaults(cluster, processFaults, trace).listFaultTypes()
                    : List.<FaultType>of())
            .flatMap(List::stream)
            .filter(this::isSelected)
            .toList();
    OptionChecks.checkOption(!faultTypes.isEmpty(), "--types matches no fault type.");
    OptionChecks.checkOption(
        options.longFaultSeconds == 0 || !selectLongTypes(faultTypes).isEmpty(),
        "--types matches no fault type that --long-faults can use.");
    return faultTypes;
  }

  private static List<FaultType> selectLongTypes(List<FaultType> faultTypes) {
    return faultTypes.stream().filter(faultType -> faultType.availability() != null).toList();
  }

  /** Returns whether the cluster recovered after every round. */
  private boolean runRounds(Workload workload, List<FaultType> faultTypes, Random seeds)
      throws IOException, InterruptedException {
    List<FaultType> weightedTypes =
        faultTypes.stream()
            .flatMap(faultType -> Collections.nCopies(faultType.weight(), faultType).stream())
            .toList();
    var longTypes = new ArrayList<>(selectLongTypes(faultTypes));
    Collections.shuffle(longTypes, seeds);
    boolean recovered = true;
    try (ownershipChanges) {
      ownershipChanges.startChanges(seeds, Duration.ofSeconds(isSoak() ? 40 : 7));
      runFaultFreePeriod();
      for (int round = 0; recovered && isUnfinished(); round++) {
        try {
          replicaFaults.startRound();
        } catch (OperationException e) {
          trace.addFailure(Anomaly.NO_PROGRESS, e + "; " + describeCluster());
          return false;
        }
        if (sampler != null) {
          Thread.sleep(FAULT_FREE_DURATION);
          runCommand("sampling resources", sampler::takeSample);
        }
        diskFaults.startRound();
        Runnable shortFaults = () -> runShortFaults(weightedTypes, seeds);
        if (options.longFaultSeconds == 0) {
          shortFaults.run();
        } else {
          runLongFault(longTypes.get(round % longTypes.size()), seeds, shortFaults, workload);
        }
        long healTimeNs = trace.getTimeNs();
        recovered = waitForRecovery(workload);
        output.printf(
            Locale.ROOT,
            "%4d s: %d faults, %d moves, %d drains, %d failures; recovered in %.1f s%n",
            TimeUnit.NANOSECONDS.toSeconds(trace.getTimeNs()),
            faultCount.get(),
            ownershipChanges.getRequestedMoveCount(),
            monitor.getRetirementCount(),
            trace.getEvents(Event.Failure.class).size(),
            (double) (trace.getTimeNs() - healTimeNs) / 1e9);
      }
    }
    return recovered;
  }

  private boolean isUnfinished() {
    return !hasFailedCommand
        && (faultCount.get() < options.faultCount
            || trace.getTimeNs() < TimeUnit.SECONDS.toNanos(options.durationSeconds));
  }

  private void measureIdleMove() {
    try {
      new IdleMove(cluster, trace).moveAllPartitions();
    } catch (OperationException e) {
      trace.addFailure(Anomaly.NO_PROGRESS, e + "; " + describeCluster());
    }
  }

  private void verifyObjects() {
    try {
      output.print(control.runCommand("history", "verify", "--read-data"));
    } catch (OperationException e) {
      trace.addFailure(Anomaly.CORRUPT_HISTORY, String.valueOf(e.getMessage()));
    }
  }

  private void runFaultFreePeriod() throws InterruptedException {
    long startNs = trace.getTimeNs();
    Thread.sleep(FAULT_FREE_DURATION);
    trace.addEvent(new Event.FaultFreePeriod(startNs, trace.getTimeNs()));
  }

  private void runShortFaults(List<FaultType> faultTypes, Random seeds) {
    roundEndNs = trace.getTimeNs() + ROUND_DURATION_NS;
    try (var threads = Executors.newCachedThreadPool()) {
      for (int count = isSoak() ? 1 : FaultType.chooseElement(seeds, THREAD_COUNTS);
          count > 0;
          count--) {
        var random = new Random(seeds.nextLong());
        threads.execute(
            () -> {
              while (trace.getTimeNs() < roundEndNs && isUnfinished()) {
                Polling.sleepFor(Duration.ofMillis(random.nextInt(300)));
                runShortFault(
                    FaultType.chooseElement(random, faultTypes), new Random(random.nextLong()));
              }
            });
      }
    }
  }

  private void runShortFault(FaultType faultType, Random random) {
    int durationMs =
        random.nextInt(SESSION_FAULT_PERIOD) == 0
            ? SESSION_FAULT_DURATION_MS
            : random.nextInt(MIN_FAULT_DURATION_MS, MAX_FAULT_DURATION_MS);
    runFault(faultType, random, () -> Polling.sleepFor(Duration.ofMillis(durationMs)));
  }

  /** Returns once the broker is paused. A random pause rarely falls into the short deletion. */
  private void pauseOwnerOfDeletedTopic(int brokerId) {
    FaultType faultType = processFaults.createOwnerPause(brokerId);
    if (trace.getTimeNs() < roundEndNs && isUnfinished() && isSelected(faultType)) {
      var paused = new CompletableFuture<Void>();
      Thread.startVirtualThread(
          () -> {
            runFault(
                faultType,
                new Random(),
                () -> {
                  paused.complete(null);
                  Polling.sleepFor(ProcessFaults.BRIEF_PAUSE_DURATION);
                });
            paused.complete(null);
          });
      paused.join();
    }
  }

  private boolean isSelected(FaultType faultType) {
    return options.typePattern.matcher(faultType.name()).find()
        && (!isSoak() || SOAK_FAULT_TYPES.matcher(faultType.name()).matches());
  }

  /** The fault is the only one until its last seconds, which {@code shortFaults} overlap. */
  private void runLongFault(
      FaultType faultType, Random random, Runnable shortFaults, Workload workload) {
    ownershipChanges.setSuspended(true);
    try (var shortFaultThread = Executors.newSingleThreadExecutor()) {
      runFault(
          faultType,
          random,
          () -> {
            long overlapStartNs =
                System.nanoTime()
                    + TimeUnit.SECONDS.toNanos(options.longFaultSeconds)
                    - ROUND_DURATION_NS;
            if (faultType.availability() == FaultType.Availability.RESTORED
                && !workload.waitForProgress()) {
              trace.addFailure(
                  Anomaly.NO_PROGRESS,
                  "clients do not resume during " + faultType.name() + "; " + describeCluster());
            }
            Deadline.sleepUntil(overlapStartNs);
            ownershipChanges.setSuspended(false);
            shortFaultThread.execute(shortFaults);
            Deadline.sleepUntil(System.nanoTime() + ROUND_DURATION_NS);
          });
    }
    ownershipChanges.setSuspended(false);
  }

  private void runFault(FaultType faultType, Random random, FaultType.Action whileActive) {
    runCommand(
        faultType.name(),
        () -> {
          long startNs = trace.getTimeNs();
          ActiveFault fault = faultType.injector().injectFault(random);
          if (fault != null) {
            faultCount.incrementAndGet();
            logFault("inject", faultType, fault);
            whileActive.run();
            fault.heal().run();
            logFault("heal", faultType, fault);
            trace.addEvent(
                new Event.Fault(faultType.name(), fault.description(), startNs, trace.getTimeNs()));
          }
        });
  }

  /** A command that fails leaves the cluster in an unknown state, so it fails and ends the run. */
  private void runCommand(String description, FaultType.Action command) {
    try {
      command.run();
    } catch (IOException | InterruptedException | RuntimeException e) {
      hasFailedCommand = true;
      trace.addFailure(Anomaly.INVALID_RUN, description + " failed: " + e);
    }
  }

  private void logFault(String step, FaultType faultType, ActiveFault fault) {
    faultLog.printf(
        Locale.ROOT,
        "%s %.3f s %s %s: %s%n",
        Instant.now(),
        (double) trace.getTimeNs() / 1e9,
        step,
        faultType.name(),
        fault.description());
  }

  private boolean waitForRecovery(Workload workload) throws InterruptedException {
    var pendingNodes = new ArrayList<>(cluster.getNodes());
    boolean recovered =
        workload.waitForProgress()
            && Polling.pollUntil(
                Workload.PROGRESS_TIMEOUT,
                () -> {
                  pendingNodes.removeIf(LocalNode::isReady);
                  return pendingNodes.isEmpty();
                });
    if (!recovered) {
      pendingNodes.removeIf(LocalNode::isReady);
      trace.addFailure(
          Anomaly.NO_PROGRESS,
          "the run ends early; nodes that are not ready: "
              + pendingNodes
              + "; "
              + describeCluster());
    }
    return recovered;
  }

  private String describeCluster() {
    try {
      return control.describeCluster();
    } catch (OperationException e) {
      return e.toString();
    }
  }
}
