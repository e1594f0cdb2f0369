package io.tidelog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Orders the aborted transactions of one partition's response by their first record or marker in
 * it. KafkaJS does not sort the list, and takes at most one entry for each record, so in any other
 * order it can deliver aborted records.
 */
final class AbortedTransactionSorter {
  private static final Comparator<AbortedTransaction> BY_FIRST_OFFSET =
      Comparator.comparingLong(AbortedTransaction::firstOffset);

  private final Map<Long, Queue<AbortedTransaction>> pendingByProducerId = new HashMap<>();
  private final List<AbortedTransaction> sorted = new ArrayList<>();

  AbortedTransactionSorter(List<AbortedTransaction> transactions) {
    for (AbortedTransaction transaction : transactions) {
      pendingByProducerId
          .computeIfAbsent(transaction.producerId(), _ -> new PriorityQueue<>(1, BY_FIRST_OFFSET))
          .add(transaction);
    }
  }

  /** Takes the next whole batches of the response. */
  void addBatches(ByteBuf buffer, int startIndex, int sizeBytes) {
    for (int index = startIndex;
        index < startIndex + sizeBytes;
        index += RecordBatches.getSizeBytes(buffer, index)) {
      Queue<AbortedTransaction> pending =
          pendingByProducerId.get(RecordBatches.getProducerId(buffer, index));
      if (pending != null
          && !pending.isEmpty()
          && pending.element().firstOffset() <= RecordBatches.getBaseOffset(buffer, index)
          && buffer.getInt(index + RecordBatches.RECORD_COUNT_OFFSET) > 0) {
        sorted.add(pending.remove());
      }
    }
  }

  /** The transactions without a record in the response come last. */
  List<AbortedTransaction> listTransactions() {
    return Stream.concat(
            sorted.stream(),
            pendingByProducerId.values().stream().flatMap(Queue::stream).sorted(BY_FIRST_OFFSET))
        .toList();
  }
}
