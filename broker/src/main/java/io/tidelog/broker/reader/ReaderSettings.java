package io.tidelog.broker.reader;

import io.tidelog.common.settings.Setting;

/** Settings of readers, which also use those of a broker's clients, security and objects. */
public final class ReaderSettings {
  public static final Setting<Long> CAPACITY_BYTES_PER_SECOND =
      Setting.ofLong(
          "reader.capacity.bytes.per.second",
          600_000_000,
          1 << 20,
          1L << 40,
          "The rate of responses at which a reader counts as fully loaded, unless its CPU is first. It only sets the desired reader count, and limits nothing.");

  private ReaderSettings() {}
}
