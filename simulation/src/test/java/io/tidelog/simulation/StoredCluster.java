package io.tidelog.simulation;

import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.service.MemoryVolumeStorage;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.codec.Version1Migration;
import io.tidelog.volumeservice.VolumeState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Everything that a stopped cluster has stored, which is the content of a fixture file. The files
 * fix the order of this record's components.
 *
 * @param commandsByVersion the encoded commands that led to {@code snapshot}
 * @param blocksByVolumeId the written blocks by position
 */
record StoredCluster(
    long durationMs,
    long walCapacityBytes,
    Map<Long, byte[]> commandsByVersion,
    byte[] snapshot,
    List<VolumeState> volumes,
    Map<String, Map<Long, byte[]>> blocksByVolumeId,
    Map<String, byte[]> objectsByKey) {
  private static final RecordCodec<StoredCluster> CODEC = RecordCodec.of(StoredCluster.class);

  private static final String VERSION_1_LISTING =
      """
      FORMATS fixtures fixture:StoredCluster
      RECORD StoredCluster durationMs:long walCapacityBytes:long commands:Map<long,byte[]> \
      snapshot:byte[] volumes:List<VolumeState> blocks:Map<String,Map<long,byte[]>> \
      objects:Map<String,byte[]>
      """;

  static StoredCluster copyCluster(SimulatedCluster cluster, Map<Long, byte[]> commandsByVersion)
      throws IOException {

    MemoryVolumeStorage storage = cluster.getVolumes().getStorage();
    Map<String, Map<Long, byte[]>> blocks = new TreeMap<>();
    for (VolumeState volume : storage.getStates()) {
      blocks.put(volume.volumeId(), storage.getBlocks(volume.volumeId()));
    }
    Map<String, byte[]> objects = new TreeMap<>();
    cluster
        .getObjects()
        .getKeys()
        .forEach(key -> objects.put(key, cluster.getObjects().getContent(key)));
    return new StoredCluster(
        cluster.getScheduler().getTimeNs() / 1_000_000,
        cluster.getConfiguration().walCapacityBytes(),
        commandsByVersion,
        cluster.getController().copyDisks().snapshot(),
        storage.getStates(),
        blocks,
        objects);
  }

  static StoredCluster readFile(Path file) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      byte[] bytes = input.readAllBytes();
      return CODEC.decodeValue(
          file.getParent().endsWith("0.1.0")
              ? new Version1Migration(Version1Migration.readListing() + VERSION_1_LISTING)
                  .transcodeValue("fixture", bytes)
              : bytes);
    }
  }

  void writeFile(Path file) throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(CODEC.encodeValue(this));
    }
  }

  /** Returns a cluster that has this data, and neither a controller leader nor a broker process. */
  SimulatedCluster loadCluster() throws IOException {
    var cluster =
        new SimulatedCluster(
            new SplittableRandom(2),
            new ClusterConfiguration(0, walCapacityBytes, Map.of("balancer.enabled", "false")));
    cluster.getController().deposeLeader(0);
    objectsByKey.forEach(
        (key, content) -> {
          var _ = cluster.getObjects().putObject(key, new ByteArrayBody(content));
        });
    cluster.getScheduler().runFor(durationMs);
    cluster.getController().loadStoredSnapshot(snapshot);
    cluster.getVolumes().restartService(volumes);
    blocksByVolumeId.forEach(
        (volumeId, blocks) -> cluster.getVolumes().getStorage().getBlocks(volumeId).putAll(blocks));
    return cluster;
  }
}
