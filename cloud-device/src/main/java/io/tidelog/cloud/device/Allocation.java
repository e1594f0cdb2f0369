package io.tidelog.cloud.device;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * One host's latest statement about the use of a device. The greatest of all hosts' is in effect.
 *
 * @param generation counts the volumes that the device has held
 * @param revision counts the changes of attachedHostIds
 */
record Allocation(
    String serial,
    long generation,
    Phase phase,
    long revision,
    String clientToken,
    long capacityBytes,
    List<String> attachedHostIds) {
  /** The life cycle of one generation. */
  enum Phase {
    PROPOSED,
    ALLOCATED,
    DELETED
  }

  static final Comparator<Allocation> ORDER =
      Comparator.comparingLong(Allocation::generation)
          .thenComparing(Allocation::phase)
          .thenComparingLong(Allocation::revision);

  /**
   * Returns the state of a device that has never held a volume, or has deleted {@code generation}.
   */
  static Allocation createDeleted(String serial, long generation) {
    return new Allocation(serial, generation, Phase.DELETED, 0, "", 0, List.of());
  }

  /** A proposal implies that the previous generation was deleted. Other phases are unchanged. */
  Allocation withdrawProposal() {
    return phase == Phase.PROPOSED ? createDeleted(serial, generation - 1) : this;
  }

  String getVolumeId() {
    return serial + "@" + generation;
  }

  Allocation withPhase(Phase newPhase) {
    return new Allocation(
        serial, generation, newPhase, revision, clientToken, capacityBytes, attachedHostIds);
  }

  Allocation withAttachment(String hostId, boolean attached) {
    Set<String> hostIds = new TreeSet<>(attachedHostIds);
    if (attached) {
      hostIds.add(hostId);
    } else {
      hostIds.remove(hostId);
    }
    return new Allocation(
        serial, generation, phase, revision + 1, clientToken, capacityBytes, List.copyOf(hostIds));
  }
}
