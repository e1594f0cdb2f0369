package io.tidelog.system.protocol.differential;

import java.util.SplittableRandom;

/** Seeded decisions. Each consumes the same randomness whatever its arguments' values are. */
record Choices(SplittableRandom random, int invalidPercent) {
  boolean isInvalid() {
    return random.nextInt(100) < invalidPercent;
  }

  int pickIndex(int count) {
    return random.nextInt(count);
  }

  @SafeVarargs
  final <T> T pickOne(T... options) {
    return options[pickIndex(options.length)];
  }

  /** Returns {@code valid}, or with the probability {@code invalidPercent} another option. */
  Object pickValid(Object valid, Object... others) {
    return isInvalid() ? pickOne(others) : valid;
  }
}
