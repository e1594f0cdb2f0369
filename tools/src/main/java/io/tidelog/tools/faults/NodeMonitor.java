package io.tidelog.tools.faults;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cli.local.NodeId;
import io.tidelog.tools.checker.Anomaly;
import io.tidelog.tools.checker.ClientTrace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Knows which nodes a fault currently controls, and reports any other node that has exited.
 * Thread-safe.
 */
final class NodeMonitor {
  private final List<LocalNode> nodes;
  private final List<LocalNode> longLivedNodes;
  private final ClientTrace trace;

  @GuardedBy("this")
  private final Set<NodeId> claimedIds = new HashSet<>();

  @GuardedBy("this")
  private int retirementCount;

  /** Faults may pause {@code longLivedNodes}, but not end their processes. */
  NodeMonitor(List<LocalNode> nodes, List<LocalNode> longLivedNodes, ClientTrace trace) {
    this.longLivedNodes = longLivedNodes;
    this.nodes = nodes;
    this.trace = trace;
  }

  /** Returns whether the caller now has the exclusive right to stop the node's process. */
  boolean tryClaim(LocalNode node) {
    return !isLongLived(node) && tryClaimForPause(node);
  }

  boolean isLongLived(LocalNode node) {
    return longLivedNodes.stream().anyMatch(longLived -> longLived.getId().equals(node.getId()));
  }

  /** Returns whether the caller now has the exclusive right to pause the node's process. */
  synchronized boolean tryClaimForPause(LocalNode node) {
    restartExitedNodes();
    return claimedIds.add(node.getId());
  }

  /** Ends a claim. The node must be running. */
  synchronized void releaseClaim(LocalNode node) {
    claimedIds.remove(node.getId());
  }

  /** Returns the number of completed drains. */
  synchronized int getRetirementCount() {
    return retirementCount;
  }

  /** Reports the halts that a fault hid, because it was about to stop the node anyway. */
  void reportLoggedHalts() throws IOException {
    for (LocalNode node : nodes) {
      List<String> lines = Files.readAllLines(node.getLogFile(), StandardCharsets.ISO_8859_1);
      boolean hadFullDisk = false;
      for (int index = 0; index + 1 < lines.size(); index++) {
        // A controller restarts Ratis in its process, which only a full disk justifies.
        hadFullDisk |= lines.get(index).contains("No space left on device");
        if (lines.get(index).contains("Halting after")
            || (lines.get(index).contains("Restarting this controller") && !hadFullDisk)) {
          trace.addFailure(
              Anomaly.NODE_CRASH, node + ": " + lines.get(index) + ": " + lines.get(index + 1));
        }
        hadFullDisk &=
            !lines.get(index).contains(" - Started controller")
                && !lines.get(index).contains(" - Restarted this controller");
      }
    }
  }

  synchronized void restartExitedNodes() {
    for (LocalNode node : nodes) {
      if (!claimedIds.contains(node.getId()) && !node.isRunning()) {
        // A drained broker exits by design.
        if (hasRetired(node)) {
          retirementCount++;
        } else {
          trace.addFailure(Anomaly.NODE_CRASH, node + " exited:\n" + node.readLogTail() + "\n");
        }
        node.startProcess();
      }
    }
  }

  /**
   * Returns whether the process {@code pid}, and not an earlier one, retired and stopped in order.
   */
  static boolean hasRetired(Stream<String> logLines, long pid) {
    List<String> events =
        logLines
            .filter(line -> line.contains(" NodeProcess - "))
            .dropWhile(line -> !line.contains(" pid=" + pid + ","))
            .toList()
            .reversed();
    return events.size() > 2
        && events.get(0).endsWith(" - Stopped")
        && events.get(1).contains(" - Retired " + Role.BROKER);
  }

  private static boolean hasRetired(LocalNode node) {
    try (Stream<String> lines = Files.lines(node.getLogFile(), StandardCharsets.ISO_8859_1)) {
      return hasRetired(lines, node.readLastPid());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
