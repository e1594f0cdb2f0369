package io.tidelog.tools.faults;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.local.JavaCommand;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.tools.checker.Anomaly;
import io.tidelog.tools.checker.ClientHistory;
import io.tidelog.tools.checker.Event;
import io.tidelog.tools.faults.FaultType.ActiveFault;
import io.tidelog.tools.harness.Sandbox;
import io.tidelog.tools.workload.Workload;
import io.tidelog.tools.workload.WorkloadOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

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
   * Beyond every timeout that ends a session, which one fault in {@link #LONG_FAULT_PERIOD} lasts.
   */
  private static final int LONG_FAULT_DURATION_MS = 12_000;

  private static final int LONG_FAULT_PERIOD = 60;

  private final SandboxCluster cluster;
  private final ClientHistory history = new ClientHistory();
  private final NodeMonitor monitor;
  private final PrintWriter output;
  private final PrintWriter faultLog;
  private final AtomicInteger faultCount = new AtomicInteger();

  FaultRunner(SandboxCluster cluster, PrintWriter output, PrintWriter faultLog) {
    this.cluster = cluster;
    this.output = output;
    this.faultLog = faultLog;
    monitor = new NodeMonitor(cluster.getNodes(), history);
  }

  /**
   * Runs until both {@code minFaultCount} and {@code minDuration} are reached, or progress ends.
   */
  ClientHistory runTest(
      WorkloadOptions options,
      int minFaultCount,
      Duration minDuration,
      Predicate<String> typeFilter)
      throws IOException, InterruptedException, ExecutionException {
    var seeds = new Random(options.getSeed());
    var processFaults = new ProcessFaults(cluster, monitor);
    var networkFaults = new NetworkFaults(cluster);
    try (var serviceFaults = new ServiceFaults(cluster, networkFaults);
        var monitorThread = Executors.newSingleThreadScheduledExecutor()) {
      List<FaultType> faultTypes =
          Stream.of(
                  processFaults.listFaultTypes(),
                  networkFaults.listFaultTypes(),
                  serviceFaults.listFaultTypes())
              .flatMap(List::stream)
              .filter(faultType -> typeFilter.test(faultType.name()))
              .flatMap(faultType -> Collections.nCopies(faultType.weight(), faultType).stream())
              .toList();
      if (faultTypes.isEmpty()) {
        throw new ConfigurationException("--types matches no fault type.");
      }
      cluster.getCluster().startCluster();
      var _ =
          monitorThread.scheduleWithFixedDelay(
              monitor::restartExitedNodes, 0, 200, TimeUnit.MILLISECONDS);
      Workload workload = Workload.startWorkload(cluster.getBootstrap(), history, options);
      BooleanSupplier unfinished =
          () -> faultCount.get() < minFaultCount || history.getTimeNs() < minDuration.toNanos();
      boolean recovered = waitForRecovery(workload);
      try (var ownershipChanges = new OwnershipChanges(cluster)) {
        ownershipChanges.startChanges(seeds);
        runFaultFreePeriod();
        while (recovered && unfinished.getAsBoolean()) {
          processFaults.saveControllerDisks();
          runRound(faultTypes, seeds, unfinished);
          long healTimeNs = history.getTimeNs();
          recovered = waitForRecovery(workload);
          output.printf(
              Locale.ROOT,
              "%4d s: %d faults, %d moves, %d drains, %d failures; recovered in %.1f s%n",
              TimeUnit.NANOSECONDS.toSeconds(history.getTimeNs()),
              faultCount.get(),
              ownershipChanges.getRequestedMoveCount(),
              monitor.getRetirementCount(),
              history.getEvents(Event.Failure.class).size(),
              (double) (history.getTimeNs() - healTimeNs) / 1e9);
        }
      }
      if (recovered) {
        workload.waitForCleanup();
      }
      workload.finishRun();
      if (recovered) {
        measureIdleMove();
        verifyObjects();
      }
      monitor.reportLoggedHalts();
    }
    return history;
  }

  private void measureIdleMove() {
    try {
      new IdleMove(cluster, history).moveAllPartitions();
    } catch (OperationException e) {
      history.addFailure(Anomaly.NO_PROGRESS, e + "; " + describeCluster());
    }
  }

  private void verifyObjects() {
    List<String> command =
        JavaCommand.createCommand(
            JavaCommand.SHORT_RUN_OPTIONS,
            "history",
            "verify",
            "--read-data",
            "--dir",
            cluster.getDirectory().toString());
    try {
      output.print(Sandbox.runCommand(command.toArray()));
    } catch (OperationException e) {
      history.addFailure(Anomaly.CORRUPT_HISTORY, String.valueOf(e.getMessage()));
    }
  }

  private void runFaultFreePeriod() throws InterruptedException {
    long startNs = history.getTimeNs();
    Thread.sleep(FAULT_FREE_DURATION);
    history.addEvent(new Event.FaultFreePeriod(startNs, history.getTimeNs()));
  }

  private void runRound(List<FaultType> faultTypes, Random seeds, BooleanSupplier unfinished)
      throws InterruptedException, ExecutionException {
    long deadlineNs = history.getTimeNs() + ROUND_DURATION_NS;
    var tasks = new ArrayList<Callable<Boolean>>();
    for (int count = FaultType.chooseElement(seeds, THREAD_COUNTS); count > 0; count--) {
      var random = new Random(seeds.nextLong());
      tasks.add(
          () -> {
            while (history.getTimeNs() < deadlineNs && unfinished.getAsBoolean()) {
              Thread.sleep(random.nextInt(300));
              runFault(FaultType.chooseElement(random, faultTypes), new Random(random.nextLong()));
            }
            return true;
          });
    }
    try (var threads = Executors.newCachedThreadPool()) {
      for (Future<Boolean> result : threads.invokeAll(tasks)) {
        result.get();
      }
    }
  }

  private void runFault(FaultType faultType, Random random)
      throws IOException, InterruptedException {
    long startNs = history.getTimeNs();
    ActiveFault fault = faultType.injector().injectFault(random);
    if (fault == null) {
      return;
    }
    faultCount.incrementAndGet();
    logFault("inject", faultType, fault);
    Thread.sleep(
        random.nextInt(LONG_FAULT_PERIOD) == 0
            ? LONG_FAULT_DURATION_MS
            : random.nextInt(MIN_FAULT_DURATION_MS, MAX_FAULT_DURATION_MS));
    fault.heal().run();
    logFault("heal", faultType, fault);
    history.addEvent(
        new Event.Fault(faultType.name(), fault.description(), startNs, history.getTimeNs()));
  }

  private void logFault(String step, FaultType faultType, ActiveFault fault) {
    faultLog.printf(
        Locale.ROOT,
        "%s %.3f s %s %s: %s%n",
        Instant.now(),
        (double) history.getTimeNs() / 1e9,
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
      history.addFailure(
          Anomaly.NO_PROGRESS,
          "the run ends early; nodes that are not ready: "
              + pendingNodes
              + "; "
              + describeCluster());
    }
    return recovered;
  }

  private String describeCluster() {
    try (var admin =
        new ClusterAdmin(cluster.getCluster().getClientSettings(), Duration.ofSeconds(5))) {
      return admin.describeCluster().toString();
    } catch (OperationException e) {
      return e.toString();
    }
  }
}
