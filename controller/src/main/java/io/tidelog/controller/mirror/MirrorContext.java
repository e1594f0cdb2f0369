package io.tidelog.controller.mirror;

import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumePlacement;
import io.tidelog.common.Completions;
import io.tidelog.common.Scheduler;
import io.tidelog.controller.backup.BackupStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * The clock and the storage of a process that uses the mirror.
 *
 * @param capacityBytes the size of each new mirror volume
 */
public record MirrorContext(
    Scheduler scheduler,
    RandomGenerator random,
    VolumeManager volumeManager,
    VolumeHost volumeHost,
    BackupStore backups,
    long capacityBytes) {

  /** Creates the volumes of a pair, with retries. The same arguments yield the same volumes. */
  CompletableFuture<MirrorPair> createPair(
      TaskScope scope, String clusterId, long generationNumber, long pairNumber) {
    // Tokens that end in consecutive numbers select different nodes of the volume service.
    List<CompletableFuture<String>> volumeIds =
        LongStream.range(
                pairNumber * MirrorPair.VOLUME_COUNT, (pairNumber + 1) * MirrorPair.VOLUME_COUNT)
            .mapToObj(number -> "mirror-" + clusterId + "-" + generationNumber + "-" + number)
            .map(
                token ->
                    scope.retryCall(
                        "create a mirror volume",
                        TaskScope.CLOUD_TIMEOUT_MS,
                        () ->
                            volumeManager.createVolume(
                                token, capacityBytes, new VolumePlacement(volumeHost.getHostId()))))
            .toList();
    return Completions.awaitAll(volumeIds)
        .thenApply(
            _ ->
                new MirrorPair(
                    pairNumber,
                    volumeIds.stream().map(CompletableFuture::join).toList(),
                    capacityBytes));
  }
}
