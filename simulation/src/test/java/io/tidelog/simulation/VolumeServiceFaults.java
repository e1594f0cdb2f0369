package io.tidelog.simulation;

import io.tidelog.cloud.service.FakeVolumeNode;
import io.tidelog.cloud.service.FakeVolumeNode.DiskImage;
import io.tidelog.cloud.service.FakeVolumeService;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Faults of whole volume services, from which every WAL must recover without an operator. Any
 * service may pause or restart. Of three, one has a faulty disk, which loses data repeatedly.
 */
final class VolumeServiceFaults {
  private final SimulatedCluster cluster;
  private final FakeVolumeService volumes;
  private final RandomGenerator random;
  private final Consumer<Runnable> scheduleRepair;
  private final List<FakeVolumeNode> nodes;
  private final FakeVolumeNode faultyNode;

  /**
   * Whether the faulty disk damages blocks. No other service then restarts, since a damaged frame
   * beside a restarted replica is rightly reported as corruption.
   */
  private final boolean damagesBlocks;

  private DiskImage oldDisk;

  VolumeServiceFaults(SimulatedCluster cluster, Consumer<Runnable> scheduleRepair) {
    this.cluster = cluster;
    this.scheduleRepair = scheduleRepair;
    volumes = cluster.getVolumes();
    random = cluster.getRandom();
    nodes =
        IntStream.range(0, cluster.getConfiguration().hasReplicatedWals() ? 3 : 1)
            .mapToObj(volumes::getNode)
            .toList();
    faultyNode = cluster.drawElement(nodes);
    damagesBlocks = random.nextInt(3) == 0;
    oldDisk = faultyNode.captureDisk();
  }

  void pauseService() {
    FakeVolumeNode node = cluster.drawElement(nodes);
    node.setPaused(true);
    scheduleRepair.accept(() -> node.setPaused(false));
  }

  void killService() {
    killNode(cluster.drawElement(listRestartableNodes()));
  }

  void killAllServices() {
    listRestartableNodes().forEach(this::killNode);
  }

  /** Does nothing if the WALs have no other replica. */
  void failDisk() {
    if (nodes.size() == 1) {
      return;
    }
    if (damagesBlocks) {
      cluster.getTrace().countPath("disk.damaged");
      cluster.getState().getFleet().getWals().stream()
          .flatMap(wal -> wal.getVolumeIds().stream())
          .filter(this::isOnFaultyDisk)
          .forEach(this::damageBlocks);
    } else {
      boolean empty = random.nextBoolean();
      cluster.getTrace().countPath(empty ? "disk.empty" : "disk.old");
      cluster
          .getTrace()
          .printMessage(
              "Replacing the disk of nodeIndex=" + nodes.indexOf(faultyNode) + ", empty=" + empty);
      faultyNode.restartProcess(empty ? DiskImage.EMPTY : oldDisk);
      killNode(faultyNode);
    }
  }

  /** Selects the present as the state to which the faulty disk may return. */
  void captureDisk() {
    oldDisk = faultyNode.captureDisk();
  }

  private List<FakeVolumeNode> listRestartableNodes() {
    return damagesBlocks ? List.of(faultyNode) : nodes;
  }

  private void killNode(FakeVolumeNode node) {
    cluster.getTrace().printMessage("Killing the volume service nodeIndex=" + nodes.indexOf(node));
    node.killProcess();
    scheduleRepair.accept(node::restartProcess);
  }

  private boolean isOnFaultyDisk(String volumeId) {
    return volumes.getNode(volumeId).equals(faultyNode);
  }

  private void damageBlocks(String volumeId) {
    double damagedShare = ClusterConfiguration.drawValue(random, 0.02, 0.3, 1.0);
    Map<Long, byte[]> blocks = volumes.getStorage().getBlocks(volumeId);
    for (byte[] block : blocks.values()) {
      if (random.nextDouble() < damagedShare) {
        block[random.nextInt(new StoredFrame(block).getUsedBytes())] ^= 1;
      }
    }
  }
}
