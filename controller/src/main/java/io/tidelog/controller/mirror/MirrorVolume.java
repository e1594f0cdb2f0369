package io.tidelog.controller.mirror;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.FenceBlock;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeHost;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// One volume of the mirror, which this class attaches and opens on demand. Every operation is
/// retried until it succeeds. Confined to the scheduler. The volume has several writers, so it has
/// no reservation.
///
///     block  content
///         0  heartbeat: random bytes that every running controller rewrites each second
///         1  leader heartbeat: random bytes that only a serving leader rewrites
///         2  fence: written by a restore
///         3  the first frame
///    middle  from feature level 2: a copy of each frame, which is written before the frame
///    last 2  one [FrameClaim] each
final class MirrorVolume implements AutoCloseable {
  /** A read or a write that has not succeeded yet. */
  private static final class PendingOperation {
    int elapsedIntervalCount;
    String lastError = "no response";
    boolean unreadable;
  }

  static final long FIRST_FRAME_POSITION = 3L * BlockVolume.BLOCK_SIZE_BYTES;
  static final long HEARTBEAT_INTERVAL_MS = 1_000;

  private static final long HEARTBEAT_POSITION = 0;
  private static final long LEADER_HEARTBEAT_POSITION = BlockVolume.BLOCK_SIZE_BYTES;
  private static final long FENCE_POSITION = 2L * BlockVolume.BLOCK_SIZE_BYTES;

  /** Covers an attachment, which usually takes 1 to 4 s. */
  static final long OPERATION_TIMEOUT_MS = 6_000;

  /** A cloud may answer NOT_FOUND for some seconds after it has created a volume. */
  private static final long MISSING_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

  private final MirrorContext context;
  private final TaskScope scope;
  private final VolumeSet volumeSet;
  private final String volumeId;
  private final FenceBlock fence;
  private final SequencedSet<PendingOperation> pendingOperations = new LinkedHashSet<>();
  private @Nullable CompletableFuture<BlockVolume> handle;
  private OptionalLong firstNotFoundTimeNs = OptionalLong.empty();
  private boolean missing;
  private boolean locked;
  private int pendingOpenCount;
  private boolean fenced;
  private boolean restarted;
  private boolean heartbeatInFlight;
  private CompletableFuture<Void> leaderHeartbeat = CompletableFuture.completedFuture(null);
  private boolean everAnswered;
  private int missedHeartbeatCount;

  private MirrorVolume(MirrorContext context, VolumeSet volumeSet, String volumeId) {
    this.context = context;
    this.volumeSet = volumeSet;
    this.volumeId = volumeId;
    scope = new TaskScope(context.scheduler());
    fence = new FenceBlock(volumeId, FENCE_POSITION, 1);
  }

  static List<MirrorVolume> openSet(MirrorContext context, VolumeSet volumeSet) {
    return volumeSet.volumeIds().stream()
        .map(volumeId -> new MirrorVolume(context, volumeSet, volumeId))
        .toList();
  }

  /** Reads and rewrites the heartbeat block of an attached volume once, without retries. */
  static CompletableFuture<Void> probeVolume(MirrorContext context, String volumeId) {
    byte[] block = createRandomBlock(context);
    CompletableFuture<BlockVolume> opened = context.volumeHost().openVolume(volumeId);
    CompletableFuture<Void> probe =
        opened.thenCompose(
            volume ->
                volume
                    .readBlocks(HEARTBEAT_POSITION, block.length)
                    .thenAccept(ByteBuf::release)
                    .thenCompose(
                        _ ->
                            volume.writeBlocks(HEARTBEAT_POSITION, Unpooled.wrappedBuffer(block))));
    // Stalled I/O must not keep the volume's lock, which the next attempt or CurrentSet needs.
    context
        .scheduler()
        .scheduleMs(
            OPERATION_TIMEOUT_MS,
            () -> probe.completeExceptionally(new TimeoutException("The probe timed out")));
    return probe.whenComplete(
        (_, _) -> {
          var _ = opened.thenAccept(BlockVolume::close);
        });
  }

  String getVolumeId() {
    return volumeId;
  }

  String getLastFailure() {
    return findStalledOperation()
        .map(
            operation ->
                "Cannot access the mirror's volumeId=%s: %s"
                    .formatted(volumeId, operation.lastError))
        .orElse(scope.getLastFailure());
  }

  /** Returns whether the cloud keeps reporting that the volume does not exist or is unreadable. */
  boolean isMissing() {
    return missing || isUnreadable();
  }

  boolean isUnreadable() {
    return findStalledOperation().filter(operation -> operation.unreadable).isPresent();
  }

  /** Returns whether another process of this host had the volume open at the last attempt. */
  boolean isLocked() {
    return locked;
  }

  /** Returns whether any read has found the fence. */
  boolean isFenced() {
    return fenced;
  }

  /** Returns whether any {@link #checkForRestart} has returned true. */
  boolean hasRestarted() {
    return restarted;
  }

  /**
   * Returns whether the volume may have an old disk. A false result covers the earlier reads. A set
   * without redundancy cannot outvote an old volume, so it is not checked.
   */
  CompletableFuture<Boolean> checkForRestart() {
    return restarted || !volumeSet.isRedundant()
        ? CompletableFuture.completedFuture(restarted)
        : runOperation(BlockVolume::mayHaveReverted).thenApply(found -> restarted |= found);
  }

  /** Returns whether an operation has outlasted one attempt, so that it is not just slow. */
  boolean isStalled() {
    return findStalledOperation().isPresent();
  }

  /** Starts to count the intervals for which each operation has been pending. */
  void monitorOperations() {
    scope.scheduleMs(HEARTBEAT_INTERVAL_MS, this::monitorOperations);
    pendingOperations.forEach(operation -> operation.elapsedIntervalCount++);
  }

  boolean hasAnswered() {
    return everAnswered;
  }

  /**
   * Returns the number of intervals for which the current heartbeat, or a stalled operation, has
   * been unanswered. Heartbeats alone would miss a fault of other blocks, such as a full volume's.
   */
  int getMissedHeartbeatCount() {
    return Math.max(
        missedHeartbeatCount,
        findStalledOperation().map(operation -> operation.elapsedIntervalCount).orElse(0));
  }

  /** Reads the fence and, if there is none, rewrites the heartbeat block in every interval. */
  void sendHeartbeats() {
    scope.scheduleMs(HEARTBEAT_INTERVAL_MS, this::sendHeartbeats);
    if (heartbeatInFlight) {
      missedHeartbeatCount++;
      return;
    }
    heartbeatInFlight = true;
    scope.onSuccess(
        readFence()
            .thenCompose(
                found -> found ? CompletableFuture.completedFuture(null) : writeHeartbeat())
            .thenCompose(_ -> checkForRestart()),
        _ -> {
          heartbeatInFlight = false;
          missedHeartbeatCount = 0;
        });
  }

  CompletableFuture<Long> readHeartbeat() {
    return readValue(HEARTBEAT_POSITION);
  }

  CompletableFuture<Void> writeHeartbeat() {
    return writeRandomValue(HEARTBEAT_POSITION);
  }

  /** Tests that writes complete, without appearing as a controller to any observer. */
  CompletableFuture<Void> rewriteLeaderHeartbeat() {
    return readBytes(LEADER_HEARTBEAT_POSITION, BlockVolume.BLOCK_SIZE_BYTES)
        .thenCompose(block -> writeBytes(LEADER_HEARTBEAT_POSITION, block));
  }

  void sendLeaderHeartbeat() {
    if (leaderHeartbeat.isDone()) {
      leaderHeartbeat = writeRandomValue(LEADER_HEARTBEAT_POSITION);
    }
  }

  /** Returns false if the block before {@code cursor} belongs to a frame, and has only zeros. */
  CompletableFuture<Boolean> hasDataBefore(MirrorCursor cursor) {
    if (cursor.position() == FIRST_FRAME_POSITION) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> frame = hasDataBefore(cursor.position());
    return volumeSet.hasFrameCopies()
        ? frame.thenCombine(
            hasDataBefore(volumeSet.getFrameLimit() + cursor.position()), Boolean::logicalOr)
        : frame;
  }

  private CompletableFuture<Boolean> hasDataBefore(long position) {
    int sizeBytes = BlockVolume.BLOCK_SIZE_BYTES;
    return readBytes(position - sizeBytes, sizeBytes)
        .thenApply(block -> !Arrays.equals(block, new byte[sizeBytes]));
  }

  CompletableFuture<Long> readLeaderHeartbeat() {
    return readValue(LEADER_HEARTBEAT_POSITION);
  }

  CompletableFuture<Boolean> readFence() {
    return runOperation(fence::readFence).thenApply(found -> fenced |= found);
  }

  CompletableFuture<Void> writeFence() {
    return runOperation(fence::writeFence);
  }

  CompletableFuture<Void> writeClaim(FrameClaim.Slot slot, FrameClaim claim) {
    return writeBytes(slot.getPosition(volumeSet), claim.encodeClaim(volumeId));
  }

  CompletableFuture<Optional<FrameClaim>> readClaim(FrameClaim.Slot slot) {
    return readBytes(slot.getPosition(volumeSet), BlockVolume.BLOCK_SIZE_BYTES)
        .thenApply(block -> FrameClaim.decodeClaim(volumeId, block));
  }

  CompletableFuture<Void> writeBytes(long position, byte[] bytes) {
    return runOperation(volume -> volume.writeBlocks(position, Unpooled.wrappedBuffer(bytes)));
  }

  CompletableFuture<Void> writeFrameCopies(long position, byte[] frames) {
    return volumeSet.hasFrameCopies()
        ? writeBytes(volumeSet.getFrameLimit() + position, frames)
        : CompletableFuture.completedFuture(null);
  }

  CompletableFuture<Optional<MirrorFrame>> readFrame(MirrorCursor start) {
    return readFrameAt(start, start.position());
  }

  @Override
  public void close() {
    scope.close();
    closeHandle();
  }

  private CompletableFuture<Void> writeRandomValue(long position) {
    return writeBytes(position, createRandomBlock(context));
  }

  private static byte[] createRandomBlock(MirrorContext context) {
    return ByteBuffer.allocate(BlockVolume.BLOCK_SIZE_BYTES)
        .putLong(context.random().nextLong())
        .array();
  }

  private CompletableFuture<Long> readValue(long position) {
    return readBytes(position, BlockVolume.BLOCK_SIZE_BYTES)
        .thenApply(block -> ByteBuffer.wrap(block).getLong());
  }

  CompletableFuture<Optional<MirrorFrame>> readFrameCopy(MirrorCursor start) {
    return volumeSet.hasFrameCopies()
        ? readFrameAt(start, volumeSet.getFrameLimit() + start.position())
        : CompletableFuture.completedFuture(Optional.empty());
  }

  /** Reports no frame only after two reads, since one may have been damaged in transit. */
  private CompletableFuture<Optional<MirrorFrame>> readFrameAt(MirrorCursor start, long position) {
    return readUnlessPresent(readFrameOnce(start, position), () -> readFrameOnce(start, position));
  }

  static CompletableFuture<Optional<MirrorFrame>> readUnlessPresent(
      CompletableFuture<Optional<MirrorFrame>> firstRead,
      Supplier<CompletableFuture<Optional<MirrorFrame>>> nextRead) {
    return firstRead.thenCompose(frame -> frame.isPresent() ? firstRead : nextRead.get());
  }

  private CompletableFuture<Optional<MirrorFrame>> readFrameOnce(
      MirrorCursor start, long position) {
    return readBytes(position, BlockVolume.BLOCK_SIZE_BYTES)
        .thenCompose(
            block -> {
              int sizeBytes = MirrorFrame.decodeSizeBytes(start, block);
              return sizeBytes > block.length && position + sizeBytes <= volumeSet.capacityBytes()
                  ? readBytes(position, sizeBytes)
                  : CompletableFuture.completedFuture(block);
            })
        .thenApply(bytes -> MirrorFrame.decodeFrame(start, bytes));
  }

  private CompletableFuture<byte[]> readBytes(long position, int sizeBytes) {
    return runOperation(
        volume ->
            volume
                .readBlocks(position, sizeBytes)
                .thenApply(
                    buffer -> {
                      byte[] bytes = ByteBufUtil.getBytes(buffer);
                      buffer.release();
                      return bytes;
                    }));
  }

  private <T> CompletableFuture<T> runOperation(
      Function<BlockVolume, CompletableFuture<T>> operation) {
    var pending = new PendingOperation();
    pendingOperations.add(pending);
    CompletableFuture<T> result =
        scope.retryCall(
            "access the mirror's volumeId=" + volumeId,
            OPERATION_TIMEOUT_MS,
            () -> {
              CompletableFuture<BlockVolume> usedHandle = getHandle();
              CompletableFuture<T> attempt = usedHandle.thenCompose(operation);
              scope.onCompletion(
                  attempt,
                  _ -> recordSuccess(),
                  error -> {
                    pending.lastError = String.valueOf(error.getMessage());
                    pending.unreadable =
                        VolumeException.hasKind(error, VolumeException.Kind.UNREADABLE);
                    recordFailure(usedHandle, error);
                  });
              return attempt;
            });
    return result.whenComplete((_, _) -> pendingOperations.remove(pending));
  }

  /** Returns the oldest operation if it has outlasted one attempt, so that it is not just slow. */
  private Optional<PendingOperation> findStalledOperation() {
    return pendingOperations.stream()
        .findFirst()
        .filter(
            operation ->
                operation.elapsedIntervalCount * HEARTBEAT_INTERVAL_MS > OPERATION_TIMEOUT_MS);
  }

  private void recordSuccess() {
    everAnswered = true;
    missing = false;
    locked = false;
    firstNotFoundTimeNs = OptionalLong.empty();
  }

  @SuppressWarnings("ReferenceEquality") // Only a failure of the current handle replaces it.
  private void recordFailure(CompletableFuture<BlockVolume> usedHandle, Throwable error) {
    // An open of this process that has timed out holds the lock too.
    locked = pendingOpenCount == 0 && VolumeException.hasKind(error, VolumeException.Kind.LOCKED);
    if (VolumeException.hasKind(error, VolumeException.Kind.NOT_FOUND)) {
      firstNotFoundTimeNs = OptionalLong.of(firstNotFoundTimeNs.orElse(scope.getTimeNs()));
      missing = scope.getTimeNs() - firstNotFoundTimeNs.getAsLong() >= MISSING_DELAY_NS;
    }
    if (usedHandle == handle
        && (usedHandle.isCompletedExceptionally()
            || !VolumeException.hasKind(error, VolumeException.Kind.UNAVAILABLE))) {
      closeHandle();
    }
  }

  private CompletableFuture<BlockVolume> getHandle() {
    if (handle == null) {
      var opened = new CompletableFuture<BlockVolume>();
      handle = opened;
      scope.scheduleMs(
          OPERATION_TIMEOUT_MS,
          () -> opened.completeExceptionally(new TimeoutException("The attachment timed out")));
      pendingOpenCount++;
      // Runs outside the scope, so that a volume that opens too late is closed.
      context
          .scheduler()
          .onCompletion(
              attachAndOpenVolume(),
              volume -> {
                pendingOpenCount--;
                if (!opened.complete(volume)) {
                  volume.close();
                }
              },
              error -> {
                pendingOpenCount--;
                opened.completeExceptionally(error);
              });
    }
    return handle;
  }

  private CompletableFuture<BlockVolume> attachAndOpenVolume() {
    VolumeHost host = context.volumeHost();
    return host.openVolume(volumeId)
        .exceptionallyCompose(
            _ ->
                context
                    .volumeManager()
                    .attachVolume(volumeId, host.getHostId())
                    .thenCompose(_ -> host.openVolume(volumeId)));
  }

  private void closeHandle() {
    if (handle != null) {
      handle.cancel(false);
      var _ = handle.thenAccept(BlockVolume::close);
      handle = null;
    }
  }
}
