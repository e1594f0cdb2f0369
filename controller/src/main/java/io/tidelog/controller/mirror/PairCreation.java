package io.tidelog.controller.mirror;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumePlacement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Provides the volumes of one new pair. A creation, an attachment or I/O may fail permanently, so
 * after each timeout another volume races the earlier ones, and the first two form the pair. {@link
 * MirrorAuditor} deletes the others. Confined to the scheduler.
 */
final class PairCreation {
  /** Allows one repetition of a call that hangs. Doubles with each further volume. */
  private static final long INITIAL_TIMEOUT_MS = TaskScope.CLOUD_TIMEOUT_MS * 3 / 2;

  private final MirrorContext context;
  private final TaskScope scope;
  private final String tokenPrefix;
  private final boolean attachesVolumes;
  private final Map<Long, String> volumeIdByTokenNumber = new TreeMap<>();
  private final CompletableFuture<MirrorPair> result = new CompletableFuture<>();
  private long nextTokenNumber;

  PairCreation(
      MirrorContext context, TaskScope scope, String tokenPrefix, boolean attachesVolumes) {
    this.context = context;
    this.scope = scope;
    this.tokenPrefix = tokenPrefix;
    this.attachesVolumes = attachesVolumes;
  }

  /** The racing volumes ignore {@code avoidedServiceIds}, since the other services may fail too. */
  CompletableFuture<MirrorPair> createPair(long minPairNumber, Set<String> avoidedServiceIds) {
    // Tokens that end in consecutive numbers select different nodes of the volume service.
    nextTokenNumber = minPairNumber * MirrorPair.VOLUME_COUNT;
    for (int index = 0; index < MirrorPair.VOLUME_COUNT; index++) {
      startVolume(avoidedServiceIds);
    }
    scheduleRace(INITIAL_TIMEOUT_MS);
    return result;
  }

  private void scheduleRace(long timeoutMs) {
    scope.scheduleMs(
        timeoutMs,
        () -> {
          if (!result.isDone()) {
            startVolume(Set.of());
            scheduleRace(2 * timeoutMs);
          }
        });
  }

  private void startVolume(Set<String> avoidedServiceIds) {
    long tokenNumber = nextTokenNumber++;
    CompletableFuture<String> created = createVolume(tokenPrefix + tokenNumber, avoidedServiceIds);
    var _ =
        (attachesVolumes
                ? created.thenCompose(this::attachVolume).thenCompose(this::probeVolume)
                : created)
            .thenAccept(volumeId -> addVolume(tokenNumber, volumeId));
  }

  /** Like {@link #attachVolume}, stops its retries once the pair is complete. */
  private CompletableFuture<String> createVolume(
      String clientToken, Set<String> avoidedServiceIds) {
    var placement = new VolumePlacement(context.volumeHost().getHostId(), "", avoidedServiceIds);
    return scope.retryCall(
        "create a mirror volume",
        TaskScope.CLOUD_TIMEOUT_MS,
        () ->
            result.isDone()
                ? CompletableFuture.completedFuture("")
                : context
                    .volumeManager()
                    .createVolume(clientToken, context.capacityBytes(), placement));
  }

  private CompletableFuture<String> attachVolume(String volumeId) {
    VolumeManager manager = context.volumeManager();
    return scope.retryCall(
        "attach the mirror's volumeId=" + volumeId,
        TaskScope.CLOUD_TIMEOUT_MS,
        () ->
            result.isDone()
                ? CompletableFuture.completedFuture(volumeId)
                : manager
                    .attachVolume(volumeId, context.volumeHost().getHostId())
                    .thenApply(_ -> volumeId));
  }

  /** A service may create and attach volumes although their I/O fails. */
  private CompletableFuture<String> probeVolume(String volumeId) {
    return scope.retryCall(
        "access the mirror's new volumeId=" + volumeId,
        MirrorVolume.OPERATION_TIMEOUT_MS,
        () ->
            result.isDone()
                ? CompletableFuture.completedFuture(volumeId)
                : MirrorVolume.probeVolume(context, volumeId).thenApply(_ -> volumeId));
  }

  /** The pair's number covers every token that was used, so the next pair shares none of them. */
  private void addVolume(long tokenNumber, String volumeId) {
    volumeIdByTokenNumber.put(tokenNumber, volumeId);
    if (volumeIdByTokenNumber.size() == MirrorPair.VOLUME_COUNT) {
      result.complete(
          new MirrorPair(
              (nextTokenNumber - 1) / MirrorPair.VOLUME_COUNT,
              List.copyOf(volumeIdByTokenNumber.values()),
              context.capacityBytes()));
    }
  }
}
