package io.tidelog.controller.mirror;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumePlacement;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Provides the volumes of one new set. A creation, an attachment or I/O may fail permanently, so
 * after each timeout another volume races the earlier ones, and the first ones are used. {@link
 * MirrorAuditor} deletes the others. If the third failure domain provides no volume, two suffice.
 * With three domains, a replacement waits rather than put two volumes in one. Confined to the
 * scheduler.
 */
final class SetCreation {
  /** Allows one repetition of a call that hangs. Doubles with each further volume. */
  private static final long INITIAL_TIMEOUT_MS = TaskScope.CLOUD_TIMEOUT_MS * 3 / 2;

  private static final long THIRD_DOMAIN_TIMEOUT_MS = 10_000;
  private static final long LISTING_INTERVAL_MS = 1_000;

  private final MirrorContext context;
  private final TaskScope scope;
  private final String tokenPrefix;
  private final MirrorPlacement placement;
  private final Map<Long, String> volumeIdByTokenNumber = new TreeMap<>();
  private final CompletableFuture<VolumeSet> result = new CompletableFuture<>();
  private long nextTokenNumber;
  private int volumeCount;
  private boolean attachesVolumes;
  private boolean requiresDistinctDomains;
  private long thirdDomainDeadlineNs;

  SetCreation(MirrorContext context, TaskScope scope, MirroredState state, long generationNumber) {
    this.context = context;
    this.scope = scope;
    context.updateServices(state);
    tokenPrefix = MirrorContext.getClientTokenPrefix(state.getClusterId(), generationNumber);
    placement = MirrorPlacement.of(context, state);
  }

  /** The racing volumes ignore {@code avoidedServiceIds}, since the other services may fail too. */
  CompletableFuture<VolumeSet> createSet(long minSetNumber, Set<String> avoidedServiceIds) {
    // A generation's first set has no predecessor that could stay in use.
    requiresDistinctDomains =
        minSetNumber > 0 && placement.getTargetDomainCount() > VolumeSet.READ_QUORUM;
    if (placement.getTargetDomainCount() == 1) {
      startVolumes(
          minSetNumber, Collections.nCopies(placement.maxVolumeCount(), avoidServices(Set.of())));
    } else {
      // An avoided service has already failed for longer than that timeout.
      long timeoutMs = avoidedServiceIds.isEmpty() ? THIRD_DOMAIN_TIMEOUT_MS : 0;
      thirdDomainDeadlineNs = scope.getTimeNs() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
      startAfterListing(minSetNumber, avoidedServiceIds);
    }
    return result;
  }

  /** The listing tells the manager which services are unavailable. */
  private void startAfterListing(long minSetNumber, Set<String> avoidedServiceIds) {
    scope.onSuccess(
        scope.retryCall(
            "list volumes", TaskScope.CLOUD_TIMEOUT_MS, context.volumeManager()::listVolumes),
        _ -> {
          int minDomainCount =
              scope.getTimeNs() - thirdDomainDeadlineNs < 0
                  ? placement.getTargetDomainCount()
                  : VolumeSet.READ_QUORUM;
          if (requiresDistinctDomains
              && placement.selectServiceIds(minSetNumber, avoidedServiceIds).size()
                  < minDomainCount) {
            // An avoided service may be the next to recover.
            scope.scheduleMs(LISTING_INTERVAL_MS, () -> startAfterListing(minSetNumber, Set.of()));
          } else {
            startVolumes(minSetNumber, selectPlacements(minSetNumber, avoidedServiceIds));
          }
        });
  }

  private List<VolumePlacement> selectPlacements(long setNumber, Set<String> avoidedServiceIds) {
    List<String> serviceIds = placement.selectServiceIds(setNumber, avoidedServiceIds);
    if (serviceIds.size() < VolumeSet.READ_QUORUM) {
      // Tokens that end in consecutive numbers select different nodes of the volume service.
      return Collections.nCopies(VolumeSet.READ_QUORUM, avoidServices(avoidedServiceIds));
    }
    // Two volumes may fall back to another service, but two of three must not share one.
    return serviceIds.stream()
        .map(
            serviceId ->
                serviceIds.size() == VolumeSet.READ_QUORUM
                    ? preferService(serviceId)
                    : VolumePlacement.requireService(context.volumeHost().getHostId(), serviceId))
        .toList();
  }

  private VolumePlacement preferService(String serviceId) {
    Set<String> otherIds = new HashSet<>(placement.getServiceIds());
    otherIds.remove(serviceId);
    return avoidServices(otherIds);
  }

  private VolumePlacement avoidServices(Set<String> serviceIds) {
    return new VolumePlacement(context.volumeHost().getHostId(), "", serviceIds);
  }

  private void startVolumes(long minSetNumber, List<VolumePlacement> placements) {
    volumeCount = placements.size();
    attachesVolumes = minSetNumber > 0;
    nextTokenNumber = minSetNumber * VolumeSet.TOKENS_PER_NUMBER;
    placements.forEach(this::startVolume);
    scheduleRace(INITIAL_TIMEOUT_MS);
  }

  private void scheduleRace(long timeoutMs) {
    scope.scheduleMs(
        timeoutMs,
        () -> {
          if (!result.isDone()) {
            startVolume(avoidServices(listExcludedServiceIds()));
            scheduleRace(2 * timeoutMs);
          }
        });
  }

  private void startVolume(VolumePlacement target) {
    long tokenNumber = nextTokenNumber++;
    CompletableFuture<String> created = createVolume(tokenPrefix + tokenNumber, target);
    var _ =
        (attachesVolumes
                ? created.thenCompose(this::attachVolume).thenCompose(this::probeVolume)
                : created)
            .thenAccept(volumeId -> addVolume(tokenNumber, volumeId));
  }

  /** Like {@link #attachVolume}, stops its retries once the set is complete. */
  private CompletableFuture<String> createVolume(String clientToken, VolumePlacement target) {
    return scope.retryCall(
        "create a mirror volume",
        TaskScope.CLOUD_TIMEOUT_MS,
        () ->
            result.isDone()
                ? CompletableFuture.completedFuture("")
                : context
                    .volumeManager()
                    .createVolume(clientToken, context.capacityBytes(), target));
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

  private Set<String> listExcludedServiceIds() {
    return requiresDistinctDomains
        ? placement.listServicesInDomainsOf(volumeIdByTokenNumber.values())
        : Set.of();
  }

  private void addVolume(long tokenNumber, String volumeId) {
    if (result.isDone()
        || listExcludedServiceIds().contains(context.volumeManager().getServiceId(volumeId))) {
      return;
    }
    volumeIdByTokenNumber.put(tokenNumber, volumeId);
    if (volumeIdByTokenNumber.size() == VolumeSet.READ_QUORUM) {
      scope.scheduleMs(THIRD_DOMAIN_TIMEOUT_MS, this::acceptTwoVolumes);
    }
    completeIfReady();
  }

  /** With several domains, a third volume is useful only in the domain that was selected for it. */
  private void acceptTwoVolumes() {
    if (placement.getTargetDomainCount() > 1) {
      volumeCount = VolumeSet.READ_QUORUM;
      completeIfReady();
    }
  }

  /** The set's number covers every token that was used, so the next set shares none of them. */
  private void completeIfReady() {
    if (volumeIdByTokenNumber.size() == volumeCount) {
      List<String> volumeIds = List.copyOf(volumeIdByTokenNumber.values());
      result.complete(
          new VolumeSet(
              (nextTokenNumber - 1) / VolumeSet.TOKENS_PER_NUMBER,
              volumeIds,
              context.capacityBytes(),
              placement.selectQuorum(volumeIds)));
    }
  }
}
