package io.tidelog.broker.transaction;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.Scheduler;
import io.tidelog.log.api.AppendCommands;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.HotReader;
import io.tidelog.log.api.KeyedRecord;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.log.api.StateUsage;
import io.tidelog.metadata.model.ClusterView;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A log with one ACTIVE partition, whose commits the test confirms. Stores no records. */
final class FakeLog implements Log {
  StateUsage stateUsage = new StateUsage(1L << 40, 0, 0, 0, 0, 0, 0);
  int stateRefusalCount;
  private final List<CompletableFuture<Boolean>> commitWaiters = new ArrayList<>();
  private final LeaderPartition partition;
  private long pendingCommitSequence;

  FakeLog(List<KeyedRecord> loadedRecords) {
    partition = createPartition(loadedRecords);
  }

  /** Confirms the pending commit. The real log does not define the order of its waiters. */
  void confirmCommit(boolean reverseOrder) {
    List<CompletableFuture<Boolean>> waiters = List.copyOf(commitWaiters);
    commitWaiters.clear();
    pendingCommitSequence++;
    (reverseOrder ? waiters.reversed() : waiters).forEach(waiter -> waiter.complete(true));
  }

  @Override
  public Scheduler getScheduler() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void prefetchPartitions(AppendCommands commands, int endIndex) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int appendBatches(
      AppendCommands commands, int startIndex, int endIndex, ByteBuf source, int requestIndex) {
    throw new UnsupportedOperationException();
  }

  @Override
  public HotReader createHotReader() {
    throw new UnsupportedOperationException();
  }

  @Override
  public ReadablePartition findReadablePartition(long partitionId) {
    return partition;
  }

  @Override
  public CompletableFuture<Boolean> confirmOwnership() {
    return awaitCommit(requestCommit());
  }

  @Override
  public ClusterView getView() {
    return ClusterView.EMPTY;
  }

  @Override
  public int getMaxBatchSizeBytes() {
    return Integer.MAX_VALUE;
  }

  @Override
  public void recordStateRefusal() {
    stateRefusalCount++;
  }

  @Override
  public boolean hasBackfillCapacity() {
    return true;
  }

  @Override
  public boolean hasProducerCapacity() {
    return true;
  }

  @Override
  public StateUsage getStateUsage() {
    return stateUsage;
  }

  @Override
  public long getMaxKeyedSizeBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public void addListener(Listener listener) {}

  @Override
  public LeaderPartition findPartition(long partitionId) {
    return partition;
  }

  @Override
  public long requestCommit() {
    return pendingCommitSequence;
  }

  @Override
  public long getSubmissionTimeNs(long commitSequence, long defaultNs) {
    return defaultNs;
  }

  @Override
  public CommitStatus getCommitStatus(long commitSequence) {
    return commitSequence < pendingCommitSequence ? CommitStatus.CONFIRMED : CommitStatus.PENDING;
  }

  @Override
  public CompletableFuture<Boolean> awaitCommit(long commitSequence) {
    if (commitSequence < pendingCommitSequence) {
      return CompletableFuture.completedFuture(true);
    }
    commitWaiters.add(new CompletableFuture<>());
    return commitWaiters.getLast();
  }

  /** Implements only the methods that a transaction coordinator calls. */
  private LeaderPartition createPartition(List<KeyedRecord> loadedRecords) {
    return (LeaderPartition)
        Proxy.newProxyInstance(
            LeaderPartition.class.getClassLoader(),
            new Class<?>[] {LeaderPartition.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getPartitionId" -> 0L;
                  case "getStatus", "getMarkerStatus" -> LeaderPartition.Status.ACTIVE;
                  case "copyKeyedRecords" -> (Supplier<List<KeyedRecord>>) () -> loadedRecords;
                  case "appendBatch" -> {
                    ((AppendResult) arguments[3])
                        .setOutcome(AppendResult.Status.APPENDED, 0, pendingCommitSequence);
                    yield null;
                  }
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
