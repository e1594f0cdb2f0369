package io.tidelog.broker.inspection;

import io.netty.buffer.Unpooled;
import io.tidelog.history.api.ReadResult;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.rpc.RpcMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads confirmed batches for the console. */
public final class BatchInspection {
  /** Returns batches from the first readable offset at or after the given one, or none. */
  public static final RpcMethod<Position, ReadResult> READ_BATCHES =
      new RpcMethod<>("inspection.readBatches", Position.class, ReadResult.class);

  private static final int MAX_READ_BYTES = 1 << 18;

  /** An offset of a partition. */
  public record Position(long partitionId, long offset) {}

  private BatchInspection() {}

  static CompletableFuture<ReadResult> readBatches(Log log, Position position) {
    return CompletableFuture.completedFuture(position)
        .thenComposeAsync(_ -> startRead(log, position), log.getScheduler());
  }

  private static CompletableFuture<ReadResult> startRead(Log log, Position position) {
    LeaderPartition partition = log.findPartition(position.partitionId());
    if (partition == null) {
      return CompletableFuture.failedFuture(new IllegalStateException("the partition has moved"));
    }
    long offset = Math.max(position.offset(), partition.getLogStartOffset());
    return offset < partition.getHighWatermark()
        ? partition.readCold(offset, partition.getHighWatermark(), MAX_READ_BYTES)
        : CompletableFuture.completedFuture(
            new ReadResult(Unpooled.EMPTY_BUFFER, offset, List.of()));
  }
}
