package io.tidelog.emulator.volume.model;

import io.tidelog.cloud.service.VolumeResponse;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.volumeservice.IoTarget;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * The active faults of a service node and the work that they hold up. Confined to its scheduler.
 */
public final class FaultInjector {
  /** The scope that matches every request. Any other scope is a volume id or a host id. */
  public static final String ALL_VOLUMES = "";

  private record HeldTask(VolumeFault fault, IoTarget target, Runnable action) {}

  private final RandomGenerator random;
  private final Map<VolumeFault, Map<String, Double>> probabilities =
      new EnumMap<>(VolumeFault.class);
  private final Map<VolumeFault, Long> injectionCounts = new EnumMap<>(VolumeFault.class);
  private final List<HeldTask> heldTasks = new ArrayList<>();

  public FaultInjector(RandomGenerator random) {
    this.random = random;
  }

  /** Sets a probability from 0, which clears the fault in {@code scope}, to 1. */
  public void setProbability(VolumeFault fault, String scope, double probability) {
    if (!(probability >= 0 && probability <= 1)) {
      throw new IllegalArgumentException("probability=" + probability + " is outside [0, 1]");
    }
    probabilities
        .computeIfAbsent(fault, _ -> new HashMap<>())
        .compute(scope, (_, _) -> probability == 0 ? null : probability);
    resumeTasks();
  }

  public void clearFaults() {
    probabilities.clear();
    resumeTasks();
  }

  public long getInjectionCount(VolumeFault fault) {
    return injectionCounts.getOrDefault(fault, 0L);
  }

  static VolumeResponse createResponse(VolumeFault fault) {
    return new VolumeResponse.Failed(VolumeException.Kind.UNAVAILABLE, "Injected fault " + fault);
  }

  boolean drawFault(VolumeFault fault, IoTarget target) {
    double probability = getProbability(fault, target);
    boolean injected = probability > 0 && random.nextDouble() < probability;
    if (injected) {
      injectionCounts.merge(fault, 1L, Long::sum);
    }
    return injected;
  }

  /** Runs {@code action} now or, if {@code fault} is drawn, once that fault is cleared. */
  void runUnlessHeld(VolumeFault fault, IoTarget target, Runnable action) {
    if (drawFault(fault, target)) {
      heldTasks.add(new HeldTask(fault, target, action));
    } else {
      action.run();
    }
  }

  private double getProbability(VolumeFault fault, IoTarget target) {
    Map<String, Double> byScope = probabilities.get(fault);
    return byScope == null
        ? 0
        : Math.max(
            byScope.getOrDefault(ALL_VOLUMES, 0.0),
            Math.max(
                byScope.getOrDefault(target.volumeId(), 0.0),
                byScope.getOrDefault(target.hostId(), 0.0)));
  }

  private void resumeTasks() {
    Predicate<HeldTask> resumable = task -> getProbability(task.fault(), task.target()) == 0;
    List<HeldTask> resumedTasks = heldTasks.stream().filter(resumable).toList();
    heldTasks.removeIf(resumable);
    resumedTasks.forEach(task -> task.action().run());
  }
}
