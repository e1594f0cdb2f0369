package io.tidelog.metadata.model;

import io.tidelog.common.VolumeServiceList;
import java.util.List;

/**
 * The volume services as the controller leader sees them.
 *
 * @param services one for each member of {@code list}
 */
public record VolumeServicesStatus(VolumeServiceList list, List<ServiceStatus> services) {
  /**
   * One service.
   *
   * @param walEpochs the WALs that have a volume on it
   * @param otherVolumeCount its spares, and its released volumes while it can delete them
   * @param totalBytes the size of its file system, or 0 if unknown
   * @param diskProblem why its disk needs an operator, as sentences, or empty
   */
  public record ServiceStatus(
      boolean available,
      List<Long> walEpochs,
      int otherVolumeCount,
      long totalBytes,
      long availableBytes,
      String diskProblem) {}
}
