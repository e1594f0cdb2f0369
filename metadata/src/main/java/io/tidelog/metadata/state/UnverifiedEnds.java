package io.tidelog.metadata.state;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The latest WALs whose recovery could not rule out a loss on two replicas.
 *
 * @param lastTimeMs the expiry time of the last such recovery
 * @param walEpochs the latest first
 */
record UnverifiedEnds(long lastTimeMs, List<Long> walEpochs) {
  static final UnverifiedEnds NONE = new UnverifiedEnds(0, List.of());

  private static final int MAX_WAL_COUNT = 256;
  private static final long REPORT_DURATION_MS = TimeUnit.DAYS.toMillis(7);

  UnverifiedEnds addWal(long walEpoch, long timeMs) {
    return new UnverifiedEnds(
        timeMs,
        Stream.concat(Stream.of(walEpoch), listRecentEpochs(timeMs).stream())
            .distinct()
            .limit(MAX_WAL_COUNT)
            .toList());
  }

  List<String> listNotices(long timeMs) {
    return listRecentEpochs(timeMs).isEmpty()
        ? List.of()
        : List.of(
            "The WALs %s were recovered from restarted volume services. They may lack their last records if one service was started on an older copy of its disk, and another was too or lost its disk. Otherwise nothing is lost."
                .formatted(walEpochs));
  }

  private List<Long> listRecentEpochs(long timeMs) {
    return timeMs - lastTimeMs < REPORT_DURATION_MS ? walEpochs : List.of();
  }
}
