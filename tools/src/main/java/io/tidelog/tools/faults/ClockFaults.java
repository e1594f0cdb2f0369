package io.tidelog.tools.faults;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cli.local.NodeId;
import io.tidelog.tools.faults.FaultType.ActiveFault;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Faults that set a node's wall clock wrong. */
final class ClockFaults {
  private static final List<Long> OFFSETS_SECONDS =
      List.of(5L, 120L, 780L, 7200L, TimeUnit.DAYS.toSeconds(3));

  /** A process needs about this long to start and to use its clock. */
  private static final Duration STARTUP_DURATION = Duration.ofSeconds(5);

  /** A node reads its offset once per second, and its peers keep its last report for a while. */
  private static final Duration CORRECTION_DELAY = Duration.ofSeconds(5);

  private final SandboxCluster cluster;
  private final NodeMonitor monitor;
  private final boolean oneClockAtATime;

  @GuardedBy("this")
  private final Set<NodeId> skewedIds = new HashSet<>();

  @GuardedBy("this")
  private long lastCorrectionNs = System.nanoTime();

  ClockFaults(SandboxCluster cluster, NodeMonitor monitor, boolean oneClockAtATime) {
    this.cluster = cluster;
    this.monitor = monitor;
    this.oneClockAtATime = oneClockAtATime;
  }

  List<FaultType> listFaultTypes() {
    var faultTypes = new ArrayList<FaultType>();
    for (Role role : cluster.listRoles()) {
      int weight =
          switch (role) {
            case BROKER, READER -> 3;
            case CONTROLLER -> 2;
            case VOLUME_SERVICE, OBJECT_SERVICE -> 1;
          };
      faultTypes.add(
          new FaultType(
              "clock jump " + role,
              weight,
              random -> shiftClock(random, cluster.chooseNode(random, role))));
    }
    for (Role role : List.of(Role.BROKER, Role.CONTROLLER)) {
      faultTypes.add(
          new FaultType(
              "start with wrong clock " + role,
              2,
              random -> startWithWrongClock(random, cluster.chooseNode(random, role))));
    }
    return faultTypes;
  }

  private @Nullable ActiveFault startWithWrongClock(Random random, LocalNode node)
      throws IOException {
    if (!monitor.tryClaim(node)) {
      return null;
    }
    ActiveFault fault = shiftClock(random, node);
    if (fault != null) {
      node.killProcess();
      node.startProcess();
    }
    monitor.releaseClaim(node);
    Polling.sleepFor(fault == null ? Duration.ZERO : STARTUP_DURATION);
    return fault;
  }

  private synchronized @Nullable ActiveFault shiftClock(Random random, LocalNode node)
      throws IOException {
    long offsetSeconds =
        FaultType.chooseElement(random, OFFSETS_SECONDS) * (random.nextBoolean() ? 1 : -1);
    boolean hasWrongClock =
        !skewedIds.isEmpty() || System.nanoTime() - lastCorrectionNs < CORRECTION_DELAY.toNanos();
    if ((oneClockAtATime && hasWrongClock) || !skewedIds.add(node.getId())) {
      return null;
    }
    cluster.setClockOffset(node, offsetSeconds);
    return new ActiveFault(node + " by " + offsetSeconds + " s", () -> correctClock(node));
  }

  private synchronized void correctClock(LocalNode node) throws IOException {
    cluster.setClockOffset(node, 0);
    skewedIds.remove(node.getId());
    lastCorrectionNs = System.nanoTime();
  }
}
