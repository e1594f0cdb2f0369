package io.tidelog.history.upload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TailSlice;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.OpenTransaction;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Tail;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Advances a tail's {@link Tail#openAtStart} through the batch headers of a slice. */
final class OpenTransactionScanner {
  private final TailSlice slice;
  private final Map<Long, OpenTransaction> openByProducerId = new LinkedHashMap<>();
  private final ByteBuf header = Unpooled.wrappedBuffer(new byte[RecordBatches.HEADER_SIZE_BYTES]);
  private int batchIndex;

  OpenTransactionScanner(TailSlice slice, ClusterView view) {
    this.slice = slice;
    Partition partition = view.findPartition(slice.getPartitionId());
    Tail tail = partition == null ? null : partition.findTail(slice.getLeaderEpoch());
    if (tail != null) {
      tail.openAtStart().forEach(open -> openByProducerId.put(open.producerId(), open));
    }
    batchIndex =
        openByProducerId.isEmpty() && !slice.mayHaveTransactions() ? slice.getBatchCount() : 0;
  }

  /** Returns the transactions that are open at {@code offset}, which must not decrease. */
  List<OpenTransaction> advanceTo(long offset) {
    for (;
        batchIndex < slice.getBatchCount() && slice.getBatchBaseOffset(batchIndex) < offset;
        batchIndex++) {
      slice.copyBatch(batchIndex, 0, header.array(), 0, header.capacity());
      long producerId = RecordBatches.getProducerId(header, 0);
      if (RecordBatches.isControl(header, 0)) {
        openByProducerId.remove(producerId);
      } else if (RecordBatches.isTransactional(header, 0)) {
        openByProducerId.putIfAbsent(
            producerId,
            new OpenTransaction(
                producerId,
                RecordBatches.getProducerEpoch(header, 0),
                slice.getBatchBaseOffset(batchIndex)));
      }
    }
    return List.copyOf(openByProducerId.values());
  }
}
