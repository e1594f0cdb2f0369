package io.tidelog.controller.mirror;

import java.util.Set;

/**
 * One controller's view of the mirror.
 *
 * @param reachable whether enough volumes answer to confirm an entry
 * @param volumeMissing whether this controller is the leader and a missing volume stops it
 * @param problem why this controller cannot serve although it is the leader, or empty
 * @param bucketProblem why this leader's bucket is not the cluster's, or empty
 * @param starting whether this controller is the leader and does not serve yet
 * @param storageUnverified whether the storage that lacks a volume lists no other of this cluster
 * @param sharedServiceId the one of several volume services that has both volumes, or empty
 * @param redundancyProblem why the failure of one more volume service would stop decisions or a
 *     lossless restore, or empty
 * @param addressesUnconfirmed whether this leader waits because its directory may be a copy
 * @param requiredServiceIds the volume services that a restart or a restore may need, or that are
 *     deleting a mirror volume. Empty unless this controller leads and serves
 */
public record MirrorStatus(
    boolean reachable,
    boolean volumeMissing,
    String problem,
    String bucketProblem,
    boolean starting,
    boolean storageUnverified,
    String sharedServiceId,
    String redundancyProblem,
    boolean addressesUnconfirmed,
    Set<String> requiredServiceIds) {
  public static final MirrorStatus UNKNOWN = createForFollower(false);

  static MirrorStatus createForFollower(boolean reachable) {
    return new MirrorStatus(reachable, false, "", "", false, false, "", "", false, Set.of());
  }
}
