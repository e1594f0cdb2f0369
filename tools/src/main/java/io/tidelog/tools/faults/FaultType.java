package io.tidelog.tools.faults;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A kind of fault.
 *
 * @param weight its relative frequency
 */
record FaultType(String name, int weight, Injector injector) {
  /** A step that changes the cluster. */
  interface Action {
    void run() throws IOException;
  }

  /** A fault that is in effect until {@code heal} has run. */
  record ActiveFault(String description, Action heal) {}

  /** Injects a fault with randomly chosen targets. */
  interface Injector {
    /** Returns null, without any effect, if another fault controls a target. */
    @Nullable ActiveFault injectFault(Random random) throws IOException;
  }

  static <T> T chooseElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
