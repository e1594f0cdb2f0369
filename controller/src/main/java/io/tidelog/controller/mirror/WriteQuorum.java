package io.tidelog.controller.mirror;

import java.util.Comparator;
import java.util.List;

/**
 * Decides which entries the mirror has confirmed. A volume whose service has restarted may have
 * lost the fence of a restore, so it counts only together with every other volume that exists.
 */
final class WriteQuorum {
  /**
   * The confirmations of one volume.
   *
   * @param trustedIndex the last entry that it confirmed before any restart of its service
   */
  record Progress(long confirmedIndex, long trustedIndex, boolean missing) {}

  private WriteQuorum() {}

  static long computeConfirmedIndex(List<Progress> volumes, int quorum) {
    long trustedIndex =
        volumes.stream()
            .map(Progress::trustedIndex)
            .sorted(Comparator.reverseOrder())
            .toList()
            .get(quorum - 1);
    List<Long> existingIndexes =
        volumes.stream()
            .filter(volume -> !volume.missing())
            .map(Progress::confirmedIndex)
            .sorted()
            .toList();
    return Math.max(trustedIndex, existingIndexes.size() < quorum ? 0 : existingIndexes.getFirst());
  }
}
