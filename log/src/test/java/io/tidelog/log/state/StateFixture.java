package io.tidelog.log.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.BatchDigests;
import io.tidelog.log.api.ProducerDescription;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** A partition's state, to which batches are appended as the log does and confirmed at once. */
final class StateFixture {
  private static final SimpleRecord RECORD = new SimpleRecord(new byte[1]);

  final AppendResult result = new AppendResult();
  PartitionState state;
  boolean confirmsAppends = true;

  /** The digest of the next batches. */
  long digest = BatchDigests.NONE;

  private final ProducerBudget budget;
  private int leaderEpoch;

  StateFixture(ProducerBudget budget, long firstNewProducerId) {
    this.budget = budget;
    state = PartitionState.createEmpty(0, false, firstNewProducerId);
  }

  static ProducerBudget createLargeBudget() {
    return new ProducerBudget(1L << 40, Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  AppendResult.Status appendIdempotent(long producerId, int sequence) {
    return appendIdempotent(producerId, sequence, false);
  }

  AppendResult.Status appendIdempotent(long producerId, int sequence, boolean oldest) {
    return appendBatch(createIdempotentBatch(producerId, sequence), oldest);
  }

  static MemoryRecords createIdempotentBatch(long producerId, int sequence) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE, producerId, (short) 0, sequence, RECORD);
  }

  AppendResult.Status appendTransactional(long producerId, int sequence) {
    return appendBatch(
        MemoryRecords.withTransactionalRecords(
            Compression.NONE, producerId, (short) 0, sequence, RECORD),
        false);
  }

  AppendResult.Status appendMarker(long producerId, ControlRecordType type) {
    return appendBatch(
        MemoryRecords.withEndTransactionMarker(
            producerId, (short) 0, new EndTransactionMarker(type, 0)),
        false);
  }

  AppendResult.Status appendBatch(MemoryRecords records, boolean oldest) {
    ByteBuf batch = Unpooled.wrappedBuffer(records.buffer());
    state.checkBatch(batch, 0, oldest, digest, budget, result);
    if (result.getStatus() == AppendResult.Status.APPENDED) {
      RecordBatches.assignOffset(batch, 0, state.getEndOffset(), leaderEpoch);
      state.applyBatch(batch, 0, digest);
      if (confirmsAppends) {
        state.confirmOffsets(state.getEndOffset());
      }
    }
    return result.getStatus();
  }

  void changeOwner() {
    state = PartitionState.decodeState(state.encodeState());
    leaderEpoch++;
  }

  List<Long> listProducerIds() {
    return state.describeProducers(0).stream().map(ProducerDescription::producerId).toList();
  }
}
