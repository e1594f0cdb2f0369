package io.tidelog.controller.supervisor;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumeManager.VolumeDescription;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.OperatorCommand.DeclareVolumesLost;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a {@link DeclareVolumesLost} that may name the wrong volume service, since the WALs then
 * drop its replicas. Confined to the supervisor's scheduler.
 */
final class LossDeclarationCheck {
  /** Exceeds the interval of the command line's retries. */
  private static final long MAX_LISTING_AGE_MS = 2_000;

  private final LeaderContext context;
  private final VolumeManager manager;
  private boolean listing;
  private long listingExpiryMs = Long.MIN_VALUE;

  /** The WALs' volumes that the last listing lacked although their service answered. */
  private Set<String> missingVolumeIds = Set.of();

  LossDeclarationCheck(LeaderContext context, VolumeManager manager) {
    this.context = context;
    this.manager = manager;
  }

  @Nullable CommandResult findRefusal(DeclareVolumesLost declaration) {
    // The periodic listing may precede the service's start by 10 s.
    if (context.getTimeMs() > listingExpiryMs) {
      startListing();
      return createRefusal(Status.UNAVAILABLE, "The leader is asking the volume services");
    }
    Map<String, Boolean> availability = manager.getAvailabilityByServiceId();
    for (String volumeId : declaration.volumeIds()) {
      String serviceId = manager.getServiceId(volumeId);
      if (availability.getOrDefault(serviceId, false)) {
        return createRefusal(
            Status.INVALID,
            "Volume service %s answers. Stop it first, if its disk has failed"
                .formatted(serviceId));
      }
    }
    List<Long> walEpochs =
        context.getFleet().getWals().stream()
            .filter(wal -> losesReadQuorum(wal, declaration.volumeIds()))
            .map(Wal::walEpoch)
            .toList();
    return declaration.forced() || walEpochs.isEmpty()
        ? null
        : createRefusal(
            Status.INVALID,
            "WALs %s would keep too few replicas for a recovery. Start the service instead, or add --force if its disk is certainly lost"
                .formatted(walEpochs));
  }

  private boolean losesReadQuorum(Wal wal, Set<String> declaredIds) {
    List<String> currentIds =
        wal.getVolumeIds().stream()
            .filter(id -> !wal.getLostVolumeIds().contains(id) && !missingVolumeIds.contains(id))
            .toList();
    long remainingCount = currentIds.stream().filter(id -> !declaredIds.contains(id)).count();
    return !wal.isLost()
        && remainingCount < currentIds.size()
        && remainingCount < wal.getReadQuorum();
  }

  private void startListing() {
    if (!listing) {
      listing = true;
      List<String> expectedIds =
          context.getFleet().getWals().stream()
              .flatMap(wal -> wal.getVolumeIds().stream())
              .toList();
      context.onCompletion(
          manager.listVolumes(),
          volumes -> endListing(findMissingVolumes(expectedIds, volumes)),
          _ -> endListing(Set.of()));
    }
  }

  private Set<String> findMissingVolumes(
      List<String> expectedIds, List<VolumeDescription> volumes) {
    Set<String> listedIds =
        volumes.stream().map(VolumeDescription::volumeId).collect(Collectors.toSet());
    Map<String, Boolean> availability = manager.getAvailabilityByServiceId();
    return expectedIds.stream()
        .filter(
            id ->
                !listedIds.contains(id)
                    && availability.getOrDefault(manager.getServiceId(id), false))
        .collect(Collectors.toSet());
  }

  private void endListing(Set<String> missingIds) {
    missingVolumeIds = missingIds;
    listing = false;
    listingExpiryMs = context.getTimeMs() + MAX_LISTING_AGE_MS;
  }

  private CommandResult createRefusal(Status status, String message) {
    return new CommandResult(status, message, context.getVersion(), 0, List.of());
  }
}
