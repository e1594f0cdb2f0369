package io.tidelog.broker.inspection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.security.AccessControl;
import io.tidelog.history.api.ReadResult;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.AbortedTransaction;
import io.tidelog.metadata.model.Topic;
import io.tidelog.rpc.RpcMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads confirmed batches for the console. */
public final class BatchInspection {
  /** Returns batches from the first readable offset at or after the given one, or none. */
  public static final RpcMethod<Position, Batches> READ_BATCHES =
      new RpcMethod<>("inspection.readBatches", Position.class, Batches.class);

  private static final int MAX_READ_BYTES = 1 << 18;

  /** An offset of a partition. */
  public record Position(long partitionId, long offset) {}

  /**
   * Whole batches, which the receiver releases. It begins with the components of {@link
   * ReadResult}, which 0.3.0 sends and expects.
   *
   * @param logStartOffset the first batch may have deleted records below it
   * @param lastStableOffset null from release 0.4.0
   */
  public record Batches(
      ByteBuf batches,
      long nextOffset,
      List<AbortedTransaction> abortedTransactions,
      long logStartOffset,
      boolean deniedByAcls,
      @Nullable Long lastStableOffset) {}

  private BatchInspection() {}

  static CompletableFuture<Batches> readBatches(Log log, AccessControl access, Position position) {
    return CompletableFuture.completedFuture(position)
        .thenComposeAsync(_ -> startRead(log, access, position), log.getScheduler());
  }

  private static CompletableFuture<Batches> startRead(
      Log log, AccessControl access, Position position) {
    LeaderPartition partition = log.findPartition(position.partitionId());
    Topic topic = log.getView().findTopic(position.partitionId());
    if (partition == null || topic == null) {
      return CompletableFuture.failedFuture(new IllegalStateException("the partition has moved"));
    }
    boolean denied = !access.mayConsoleReadTopic(topic.name());
    long startOffset = partition.getLogStartOffset();
    // It precedes the read, whose aborted transactions are then complete below it.
    long lastStableOffset = partition.getLastStableOffset();
    long offset = Math.max(position.offset(), startOffset);
    return denied || offset >= partition.getHighWatermark()
        ? CompletableFuture.completedFuture(
            new Batches(
                Unpooled.EMPTY_BUFFER, offset, List.of(), startOffset, denied, lastStableOffset))
        : partition
            .readCold(offset, partition.getHighWatermark(), MAX_READ_BYTES)
            .thenApply(
                result ->
                    new Batches(
                        result.batches(),
                        result.nextOffset(),
                        result.abortedTransactions(),
                        startOffset,
                        /* deniedByAcls= */ false,
                        lastStableOffset));
  }
}
