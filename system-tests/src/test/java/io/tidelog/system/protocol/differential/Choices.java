package io.tidelog.system.protocol.differential;

import java.util.SplittableRandom;

/** Seeded decisions. Each consumes the same randomness whatever its arguments' values are. */
record Choices(SplittableRandom random, int invalidPercent) {
  boolean isInvalid() {
    return random.nextInt(100) < invalidPercent;
  }

  int chooseIndex(int count) {
    return random.nextInt(count);
  }

  @SafeVarargs
  final <T> T chooseOne(T... options) {
    return options[chooseIndex(options.length)];
  }

  /** Returns {@code valid}, or with the probability {@code invalidPercent} another option. */
  Object chooseValid(Object valid, Object... others) {
    return isInvalid() ? chooseOne(others) : valid;
  }
}
