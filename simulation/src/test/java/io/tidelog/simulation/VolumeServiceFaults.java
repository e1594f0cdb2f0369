package io.tidelog.simulation;

import io.tidelog.cloud.service.FakeVolumeNode;
import io.tidelog.cloud.service.FakeVolumeNode.DiskImage;
import io.tidelog.cloud.service.FakeVolumeService;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.emulator.volume.model.VolumeState;
import io.tidelog.metadata.model.Wal;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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

  /** Does nothing if a WAL has no other replica, or one that has not stored its initial markers. */
  void failDisk() {
    if (nodes.size() == 1
        || !cluster.getState().getFleet().getWals().stream().allMatch(this::toleratesDiskFault)) {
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
      faultyNode.restartProcess(addMirrorVolumes(empty ? DiskImage.EMPTY : oldDisk));
      killNode(faultyNode);
    }
  }

  /** Selects the present as the state to which the faulty disk may return. */
  void captureDisk() {
    oldDisk = faultyNode.captureDisk();
  }

  /** Returns {@code image} with the present contents of the controllers' mirror. */
  private DiskImage addMirrorVolumes(DiskImage image) {
    Set<String> walVolumeIds = new HashSet<>();
    cluster
        .getState()
        .getFleet()
        .getVolumes()
        .forEach(volume -> walVolumeIds.add(volume.volumeId()));
    Map<String, VolumeState> states = new TreeMap<>();
    image.states().forEach(state -> states.put(state.volumeId(), state));
    Map<String, Map<Long, byte[]>> blocks = new TreeMap<>(image.blocksByVolumeId());
    DiskImage present = faultyNode.captureDisk();
    for (VolumeState state : present.states()) {
      if (!walVolumeIds.contains(state.volumeId())) {
        states.put(state.volumeId(), state);
        blocks.put(state.volumeId(), present.blocksByVolumeId().get(state.volumeId()));
      }
    }
    return new DiskImage(List.copyOf(states.values()), blocks);
  }

  private List<FakeVolumeNode> listRestartableNodes() {
    return damagesBlocks ? List.of(faultyNode) : nodes;
  }

  private void killNode(FakeVolumeNode node) {
    cluster.getTrace().printMessage("Killing the volume service nodeIndex=" + nodes.indexOf(node));
    node.killProcess();
    scheduleRepair.accept(node::restartProcess);
  }

  private boolean toleratesDiskFault(Wal wal) {
    return wal.getVolumeIds().stream()
        .allMatch(
            volumeId ->
                isOnFaultyDisk(volumeId)
                    || volumes
                        .getStorage()
                        .getBlocks(volumeId)
                        .containsKey((long) BlockVolume.BLOCK_SIZE_BYTES));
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
