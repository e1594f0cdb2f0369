package io.tidelog.tools.faults;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A kind of fault.
 *
 * @param weight its relative frequency
 * @param availability null if the fault never lasts for minutes
 */
record FaultType(String name, int weight, @Nullable Availability availability, Injector injector) {
  /** What clients must experience while a fault lasts for minutes, and no other is active. */
  enum Availability {
    /** Every client makes progress. */
    RESTORED,
    /** Clients may wait until the fault ends. */
    INTERRUPTED
  }

  /** A step that changes the cluster. */
  interface Action {
    void run() throws IOException, InterruptedException;
  }

  /** A fault that is in effect until {@code heal} has run. */
  record ActiveFault(String description, Action heal) {
    ActiveFault withFinalStep(Action step) {
      return new ActiveFault(
          description,
          () -> {
            heal.run();
            step.run();
          });
    }
  }

  /** Injects a fault with randomly chosen targets. */
  interface Injector {
    /** Returns null, without any effect, if another fault controls a target. */
    @Nullable ActiveFault injectFault(Random random) throws IOException, InterruptedException;
  }

  FaultType(String name, int weight, Injector injector) {
    this(name, weight, null, injector);
  }

  static <T> T chooseElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
