package io.tidelog.metadata.model;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A volume of the pool. Each intent is committed before the cloud call that it describes, so a new
 * controller leader completes the call and no volume or attachment is leaked.
 *
 * @param volumeNumber never reused; the client token of the create call is derived from it
 * @param volumeId null until the volume has been created
 * @param writerHostId the host whose broker writes, or will write, the WAL
 * @param location null if the back end chooses the service
 */
public record Volume(
    long volumeNumber,
    @Nullable String volumeId,
    long capacityBytes,
    String writerHostId,
    Phase phase,
    Map<String, Attachment> attachments,
    @Nullable Location location) {
  /** The volume service that the leader has chosen for a replica. */
  @Since(FeatureLevel.REPLICATED_WAL)
  public record Location(String serviceId) {}

  /** The life cycle of a volume. It only advances. */
  public enum Phase {
    SPARE,
    IN_USE,
    /** Is being detached and deleted. */
    RELEASED
  }

  /** The state of the attachment to one host. */
  public enum Attachment {
    ATTACHING,
    ATTACHED,
    DETACHING
  }

  public Volume {
    attachments = Collections.unmodifiableMap(new TreeMap<>(attachments));
  }

  public boolean isAttached(String hostId) {
    return attachments.get(hostId) == Attachment.ATTACHED;
  }

  public Volume withPhase(Phase newPhase) {
    return new Volume(
        volumeNumber, volumeId, capacityBytes, writerHostId, newPhase, attachments, location);
  }

  public Volume withVolumeId(String newVolumeId) {
    return new Volume(
        volumeNumber, newVolumeId, capacityBytes, writerHostId, phase, attachments, location);
  }

  public Volume withAttachments(Map<String, Attachment> newAttachments) {
    return new Volume(
        volumeNumber, volumeId, capacityBytes, writerHostId, phase, newAttachments, location);
  }
}
