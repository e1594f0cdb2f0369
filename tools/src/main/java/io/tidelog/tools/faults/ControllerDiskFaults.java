package io.tidelog.tools.faults;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.tools.faults.FaultType.ActiveFault;
import io.tidelog.tools.harness.Sandbox;
import io.tidelog.tools.workload.Workload;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Faults that empty, revert or damage the controllers' disks. A round has at most one, because a
 * quorum cannot survive the loss of a second disk before the first has been replaced.
 */
final class ControllerDiskFaults {
  /** Changes the disks of stopped controllers, and returns the fault, which starts them to heal. */
  private interface DiskChange {
    ActiveFault changeDisks(List<LocalNode> controllers, Random random) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(ControllerDiskFaults.class);

  /** Long enough for controllers to start and to elect a leader. */
  private static final Duration ELECTION_DURATION = Duration.ofSeconds(8);

  private static final int MAX_INTERRUPTED_RESTORE_MS = 10_000;

  private final SandboxCluster cluster;
  private final ClusterControl control;
  private final NodeMonitor monitor;
  private final AtomicBoolean hasDiskFault = new AtomicBoolean();

  ControllerDiskFaults(SandboxCluster cluster, ClusterControl control, NodeMonitor monitor) {
    this.cluster = cluster;
    this.control = control;
    this.monitor = monitor;
  }

  List<FaultType> listFaultTypes() {
    int allCount = cluster.getNodes(Role.CONTROLLER).size();
    return List.of(
        new FaultType(
            "empty disk controller",
            2,
            random -> injectFault(random, 1, (nodes, _) -> emptyDisks(nodes))),
        new FaultType(
            "older disk controller",
            2,
            random -> injectFault(random, 1, (nodes, _) -> revertDisks(nodes))),
        new FaultType(
            "damaged disk controller",
            2,
            random -> injectFault(random, 1, ControllerDiskFaults::damageDisk)),
        new FaultType(
            "restore after loss of all controller disks",
            2,
            random -> injectFault(random, allCount, this::loseAllDisks)));
  }

  /** Copies the disks to which a fault of the next round reverts. All controllers must be ready. */
  void startRound() throws IOException {
    hasDiskFault.set(false);
    for (LocalNode node : cluster.getNodes(Role.CONTROLLER)) {
      Utils.delete(getSavedDisk(node).toFile());
      node.pauseProcess();
      Sandbox.runCommand("cp", "-rp", node.getDataDirectory(), getSavedDisk(node));
      node.resumeProcess();
    }
  }

  private @Nullable ActiveFault injectFault(Random random, int controllerCount, DiskChange change)
      throws IOException {
    var candidates = new ArrayList<>(cluster.getNodes(Role.CONTROLLER));
    Collections.shuffle(candidates, random);
    List<LocalNode> nodes =
        candidates.stream().limit(controllerCount).filter(monitor::tryClaim).toList();
    if (nodes.size() < controllerCount || !hasDiskFault.compareAndSet(false, true)) {
      nodes.forEach(monitor::releaseClaim);
      return null;
    }
    nodes.forEach(LocalNode::killProcess);
    return change
        .changeDisks(nodes, random)
        .withFinalStep(() -> nodes.forEach(monitor::releaseClaim));
  }

  @CanIgnoreReturnValue
  private static ActiveFault emptyDisks(List<LocalNode> controllers) throws IOException {
    for (LocalNode node : controllers) {
      Utils.delete(node.getDataDirectory().toFile());
    }
    return new ActiveFault(
        controllers.toString(), () -> controllers.forEach(LocalNode::startProcess));
  }

  @CanIgnoreReturnValue
  private static ActiveFault revertDisks(List<LocalNode> controllers) throws IOException {
    ActiveFault fault = emptyDisks(controllers);
    controllers.forEach(
        node -> Sandbox.runCommand("cp", "-rp", getSavedDisk(node), node.getDataDirectory()));
    return fault;
  }

  /** Inverts one bit of a file, before the zeros with which a log segment is preallocated. */
  private static ActiveFault damageDisk(List<LocalNode> controllers, Random random)
      throws IOException {
    LocalNode node = controllers.getFirst();
    Path file;
    try (Stream<Path> paths =
        Files.find(
            node.getDataDirectory(),
            Integer.MAX_VALUE,
            (_, attributes) -> attributes.isRegularFile() && attributes.size() > 0)) {
      file = FaultType.chooseElement(random, paths.sorted().toList());
    }
    var bits = BitSet.valueOf(Files.readAllBytes(file));
    int bitIndex = random.nextInt(Math.max(1, bits.length()));
    bits.flip(bitIndex);
    Files.write(file, Arrays.copyOf(bits.toByteArray(), Math.toIntExact(Files.size(file))));
    return new ActiveFault("bit " + bitIndex + " of " + file, () -> startWithDamagedDisk(node));
  }

  /** The controller must rejoin, or refuse its disk, which is then emptied as the message says. */
  private static void startWithDamagedDisk(LocalNode node) throws IOException {
    int logSizeBytes = Math.toIntExact(Files.size(node.getLogFile()));
    node.startProcess();
    Polling.pollUntil(Workload.PROGRESS_TIMEOUT, () -> !node.isRunning() || node.isReady());
    // The monitor reports an exit for any other reason.
    if (!node.isRunning()
        && Files.readString(node.getLogFile(), StandardCharsets.ISO_8859_1)
            .substring(logSizeBytes)
            .contains("Cannot load data.directory")) {
      emptyDisks(List.of(node));
      node.startProcess();
    }
  }

  /** May also kill the brokers, run the controllers without a restore, and interrupt a restore. */
  private ActiveFault loseAllDisks(List<LocalNode> controllers, Random random) throws IOException {
    List<LocalNode> brokers =
        random.nextBoolean()
            ? cluster.getNodes(Role.BROKER).stream().filter(monitor::tryClaim).toList()
            : List.of();
    brokers.forEach(LocalNode::killProcess);
    String firstDisks = FaultType.chooseElement(random, List.of("none", "empty", "older"));
    if (!firstDisks.equals("none")) {
      var _ = firstDisks.equals("empty") ? emptyDisks(controllers) : revertDisks(controllers);
      controllers.forEach(LocalNode::startProcess);
      Polling.sleepFor(ELECTION_DURATION);
      controllers.forEach(LocalNode::killProcess);
    }
    int interruptionMs = random.nextInt(3) == 0 ? random.nextInt(MAX_INTERRUPTED_RESTORE_MS) : 0;
    return new ActiveFault(
        "killedBrokers=%s, disksOfFirstStart=%s, interruptionMs=%d"
            .formatted(brokers, firstDisks, interruptionMs),
        () -> {
          restoreQuorum(controllers, interruptionMs);
          controllers.forEach(LocalNode::startProcess);
          brokers.forEach(LocalNode::startProcess);
          brokers.forEach(monitor::releaseClaim);
        });
  }

  /** Repeats a restore that fails, since other faults may hit the services for a while. */
  private void restoreQuorum(List<LocalNode> controllers, int interruptionMs)
      throws IOException, InterruptedException {
    List<String> command =
        control.createCommand(
            "quorum", "restore", "--into=" + controllers.getFirst().getDataDirectory());
    File logFile = cluster.getCluster().getDirectory().path().resolve("restore.log").toFile();
    long deadlineNs = System.nanoTime() + Workload.PROGRESS_TIMEOUT.toNanos();
    for (long timeoutMs =
            interruptionMs > 0 ? interruptionMs : Workload.PROGRESS_TIMEOUT.toMillis();
        timeoutMs > 0;
        timeoutMs = TimeUnit.NANOSECONDS.toMillis(deadlineNs - System.nanoTime())) {
      emptyDisks(controllers);
      Process restore =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(logFile))
              .start();
      if (restore.waitFor(timeoutMs, TimeUnit.MILLISECONDS) && restore.exitValue() == 0) {
        return;
      }
      LOG.info("A restore ended with exitCode={}", restore.destroyForcibly().waitFor());
    }
    throw new OperationException("No restore succeeded. See " + logFile + ".");
  }

  private static Path getSavedDisk(LocalNode node) {
    return Path.of("/run", node + ".saved");
  }
}
