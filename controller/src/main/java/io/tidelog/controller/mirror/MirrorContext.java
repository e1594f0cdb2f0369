package io.tidelog.controller.mirror;

import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.Scheduler;
import io.tidelog.controller.backup.BackupStore;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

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

  /** Creates the volumes of a pair whose number is at least {@code pairNumber}, with retries. */
  CompletableFuture<MirrorPair> createPair(
      TaskScope scope, String clusterId, long generationNumber, long pairNumber) {
    return new PairCreation(this, scope, getClientTokenPrefix(clusterId, generationNumber), false)
        .createPair(pairNumber, Set.of());
  }

  /** A volume's client token is this prefix and a number, which is unique in the generation. */
  static String getClientTokenPrefix(String clusterId, long generationNumber) {
    return "mirror-" + clusterId + "-" + generationNumber + "-";
  }
}
