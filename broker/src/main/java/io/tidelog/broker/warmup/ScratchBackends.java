package io.tidelog.broker.warmup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoop;
import io.tidelog.broker.membership.BrokerBackends;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.controller.client.SessionClient;
import io.tidelog.rpc.RpcServer;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The services of one broker of a warm-up. Nothing leaves the process. */
record ScratchBackends(ScratchController controller, String hostId) implements BrokerBackends {
  static final int VOLUME_BYTES = 64 << 20;

  @Override
  public int chooseRpcPort(RpcServer server) {
    return server.startListening(0).port();
  }

  @Override
  public SessionClient openController(EventLoop eventLoop) {
    return controller;
  }

  @Override
  public VolumeHost openVolumeHost(EventLoop eventLoop) {
    return new VolumeHost() {
      @Override
      public String getHostId() {
        return hostId;
      }

      @Override
      public CompletableFuture<BlockVolume> openVolume(String volumeId) {
        return completedFuture(new HeapVolume());
      }
    };
  }

  @Override
  public ObjectStore openObjectStore(
      String name, int connectionCount, CompletableFuture<String> clusterId) {
    return new RecentObjectStore();
  }

  private static final class HeapVolume implements BlockVolume {
    private final byte[] bytes = new byte[VOLUME_BYTES];

    @Override
    public synchronized CompletableFuture<Void> writeBlocks(long position, ByteBuf data) {
      data.getBytes(data.readerIndex(), bytes, (int) position, data.readableBytes()).release();
      return completedFuture(null);
    }

    @Override
    public synchronized CompletableFuture<ByteBuf> readBlocks(long position, int sizeBytes) {
      return completedFuture(
          ByteBufAllocator.DEFAULT
              .directBuffer(sizeBytes)
              .writeBytes(bytes, (int) position, sizeBytes));
    }

    @Override
    public CompletableFuture<ReservationOutcome> reserveVolume(long epoch) {
      return completedFuture(ReservationOutcome.RESERVED);
    }

    @Override
    public void close() {}
  }

  /** Keeps the last few uploads for reads, and completes no other call. */
  private static final class RecentObjectStore implements ObjectStore {
    private static final int MAX_OBJECT_COUNT = 4;

    private final SequencedMap<String, byte[]> contentsByKey = new LinkedHashMap<>();

    @Override
    public synchronized CompletableFuture<Void> putObject(String key, ObjectBody body) {
      try (InputStream stream = body.openStream()) {
        contentsByKey.put(key, stream.readAllBytes());
      } catch (IOException e) {
        return CompletableFuture.failedFuture(e);
      }
      if (contentsByKey.size() > MAX_OBJECT_COUNT) {
        contentsByKey.pollFirstEntry();
      }
      return completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> putObjectIfAbsent(String key, ObjectBody body) {
      return putObject(key, body);
    }

    @Override
    public CompletableFuture<String> readEntityTag(String key) {
      return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<Void> replaceObject(String key, ObjectBody body, String entityTag) {
      return new CompletableFuture<>();
    }

    @Override
    public synchronized CompletableFuture<ByteBuf> readRange(
        String key, long position, int sizeBytes) {
      byte[] content = contentsByKey.get(key);
      return content == null
          ? CompletableFuture.failedFuture(new IOException("key=" + key + " was evicted"))
          : completedFuture(
              ByteBufAllocator.DEFAULT
                  .directBuffer(sizeBytes)
                  .writeBytes(content, (int) position, sizeBytes));
    }

    @Override
    public CompletableFuture<Void> deleteObjects(List<String> keys) {
      return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<ObjectPage> listObjects(
        String prefix, @Nullable String continuationToken) {
      return new CompletableFuture<>();
    }

    @Override
    public void close() {}
  }
}
