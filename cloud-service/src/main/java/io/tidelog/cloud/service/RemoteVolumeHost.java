package io.tidelog.cloud.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * One host's access to the volume service. Writes, fence reads and reservation commands use the
 * caller's event loop. Larger reads have their own connections and thread, so that they never delay
 * a commit.
 */
public final class RemoteVolumeHost implements VolumeHost {
  private final String hostId;
  private final String lockScope;

  /** Stays open, since closing any descriptor of a file drops all of a process's POSIX locks. */
  private final FileChannel lockFile;

  private final EventLoopGroup readGroup = Transport.createGroup("volume-read", 1);
  private final RpcClient writeClient;
  private final RpcClient readClient;
  private final VolumeRouter router;

  public RemoteVolumeHost(Settings settings, EventLoop writeLoop) {
    this(settings, writeLoop, "");
  }

  /** A volume can be open in one of the host's processes for each {@code lockScope}. */
  RemoteVolumeHost(Settings settings, EventLoop writeLoop, String lockScope) {
    this.lockScope = lockScope;
    hostId = VolumeSettings.getHostId(settings);
    writeClient = new RpcClient(writeLoop, settings);
    readClient = new RpcClient(readGroup.next(), settings);
    router =
        new VolumeRouter(
            settings,
            address ->
                request ->
                    selectClient(request)
                        .callMethod(
                            address,
                            BlockTransfers.selectMethod(request),
                            request,
                            RpcClient.NO_TIMEOUT));
    Path lockPath =
        Path.of(
            settings.getValue(VolumeSettings.LOCK_DIRECTORY),
            "tidelog-%s-%s.lock"
                .formatted(System.getProperty("user.name"), URLEncoder.encode(hostId, UTF_8)));
    try {
      lockFile =
          FileChannel.open(
              lockPath,
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE,
              LinkOption.NOFOLLOW_LINKS);
    } catch (IOException e) {
      throw new ConfigurationException("Cannot create a file in volume.lock.directory: " + e);
    }
  }

  @Override
  public String getHostId() {
    return hostId;
  }

  @Override
  public CompletableFuture<BlockVolume> openVolume(String volumeId) {
    FileLock lock;
    try {
      // Each volume has one byte of the file, at a 62-bit hash of its id.
      long lockPosition =
          UUID.nameUUIDFromBytes((lockScope + volumeId).getBytes(UTF_8)).getMostSignificantBits()
              >>> 2;
      lock = lockFile.tryLock(lockPosition, 1, false);
    } catch (OverlappingFileLockException _) {
      return VolumeHandle.reportLockedVolume(volumeId, hostId);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(
          new VolumeException(
              VolumeException.Kind.UNAVAILABLE, "Cannot lock volumeId=" + volumeId + ": " + e));
    }
    return lock == null
        ? VolumeHandle.reportLockedVolume(volumeId, hostId)
        : VolumeHandle.openVolume(
            router.getChannel(volumeId),
            new VolumeRequest.OpenVolume(volumeId, hostId),
            () -> releaseLock(lock));
  }

  @Override
  public void updateRoutes(VolumeServiceList stored) {
    router.updateServices(stored);
  }

  @Override
  public void close() {
    writeClient.close();
    Transport.closeGroup(readGroup);
    try {
      lockFile.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private RpcClient selectClient(VolumeRequest request) {
    return request instanceof VolumeRequest.SubmitCommand(_, _, _, DeviceCommand.Read read)
            && read.sizeBytes() > BlockVolume.BLOCK_SIZE_BYTES
        ? readClient
        : writeClient;
  }

  private static void releaseLock(FileLock lock) {
    try {
      if (lock.isValid()) {
        lock.release();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
