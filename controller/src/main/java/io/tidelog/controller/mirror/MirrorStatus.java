package io.tidelog.controller.mirror;

/**
 * One controller's view of the mirror.
 *
 * @param reachable whether a volume of the current pair answers
 * @param volumeMissing whether this controller is the leader and a missing volume stops it
 * @param problem why this controller cannot serve although it is the leader, or empty
 */
public record MirrorStatus(boolean reachable, boolean volumeMissing, String problem) {
  public static final MirrorStatus UNKNOWN = new MirrorStatus(false, false, "");
}
