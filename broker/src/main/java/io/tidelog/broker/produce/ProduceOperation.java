package io.tidelog.broker.produce;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.network.Connection;
import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.broker.network.NetworkLoop;
import io.tidelog.broker.network.PendingResponse;
import io.tidelog.broker.network.ResponseOutput;
import io.tidelog.broker.partition.ProduceStage;
import io.tidelog.broker.protocol.WireReader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One Produce request from its arrival to its response. The phase names the one thread that may use
 * the request and its bytes; the phase itself is confined to the network loop. Reusable.
 */
final class ProduceOperation implements PendingResponse {
  private enum Phase {
    /** A worker has it, and the connection starts no later request. */
    VALIDATING,
    /** The log's thread has it. */
    SUBMITTED,
    /** The network loop has it. */
    RESOLVED
  }

  private static final long MIN_TIMEOUT_MS = 1000;

  /** About the heap memory of a command, its {@link ProduceEntry} and its part of the response. */
  private static final int ENTRY_SIZE_BYTES = 192;

  final ProduceRequest request = new ProduceRequest();
  final ProduceLoop loop;

  long startNs;
  long deadlineNs;

  /** When the client is within its quota again. */
  long earliestAppendNs;

  /** The commit sequence of the batch that was decided last, which is the highest. */
  long lastCommitSequence;

  /** Whether the batches have different commit sequences. */
  boolean hasSeveralCommits;

  /** The entries that a link has taken, and whose outcome is not yet known. */
  int relayCount;

  /** Whether nothing but those entries delays the operation. */
  boolean awaitsRelays;

  /** Whether the closed connection has dropped this operation, which is then not reused. */
  volatile boolean cancelled;

  private ProduceProcessor processor;
  private Phase phase = Phase.RESOLVED;
  private boolean hasRecordErrors;
  private @Nullable CompletableFuture<Void> validation;
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private int startIndex;
  private int sizeBytes;
  private boolean sampled;
  private long stageStartNs;

  ProduceOperation(ProduceLoop loop, ProduceProcessor processor) {
    this.loop = loop;
    this.processor = processor;
  }

  /**
   * Delays the append by {@code throttleDelayMs}. Delayed requests must leave half of the memory to
   * other clients, so beyond that one times out at once, or is not delayed if it has acks=0.
   */
  void setTimes(long nowNs, int throttleDelayMs) {
    MemoryBudget memory = processor.service.memory;
    boolean cannotWait = throttleDelayMs > 0 && memory.getUsedBytes() > memory.getLimitBytes() / 2;
    long timeoutMs =
        cannotWait && request.acks != 0 ? 0 : Math.max(MIN_TIMEOUT_MS, request.timeoutMs);
    startNs = nowNs;
    deadlineNs = nowNs + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    earliestAppendNs = nowNs + TimeUnit.MILLISECONDS.toNanos(cannotWait ? 0 : throttleDelayMs);
  }

  /** Continues with the request that has been parsed from {@code reader}. */
  void startRequest(ProduceProcessor newProcessor, WireReader reader, boolean validated) {
    processor = newProcessor;
    lastCommitSequence = ProduceEntry.NO_COMMIT;
    hasSeveralCommits = false;
    buffer = reader.getBuffer().retain();
    startIndex = reader.getStartIndex();
    sizeBytes = reader.getSizeBytes();

    if (validated) {
      submitRequest();
      return;
    }
    phase = Phase.VALIDATING;
    detachBytes();
    processor.service.memory.addUsage(getChargedBytes());
    Connection connection = processor.connection;
    validation =
        processor.service.validateOnWorker(connection, this, buffer.slice(startIndex, sizeBytes));
    var _ = validation.whenComplete((_, _) -> connection.wakeUp());
  }

  /** Precedes parsing. Decides whether this request is in the sample of the stage histograms. */
  void startStages(NetworkLoop networkLoop) {
    sampled = loop.sampleRequest();
    if (sampled) {
      long nowNs = loop.scheduler.getTimeNs();
      stageStartNs = nowNs - networkLoop.estimateReadDelayNs(nowNs);
      endStageAt(ProduceStage.READ, nowNs);
    }
  }

  boolean isSampled() {
    return sampled;
  }

  /** Reads the clock only if this request is sampled. */
  void endStage(ProduceStage stage) {
    if (sampled) {
      endStageAt(stage, loop.scheduler.getTimeNs());
    }
  }

  /**
   * Requires {@link #isSampled}. An {@code endNs} before the stage's start counts as that start.
   */
  void endStageAt(ProduceStage stage, long endNs) {
    long durationNs = Math.max(0, endNs - stageStartNs);
    stageStartNs += durationNs;
    processor.service.metrics.recordProduceStage(stage, durationNs);
  }

  ProduceProcessor getProcessor() {
    return processor;
  }

  ByteBuf getBuffer() {
    return buffer;
  }

  int getStartIndex() {
    return startIndex;
  }

  /** Precedes a wait, during which a small request must not retain a large buffer. */
  void detachBytes() {
    if (sizeBytes < buffer.capacity() / 2) {
      ByteBuf copy =
          ByteBufAllocator.DEFAULT
              .directBuffer(sizeBytes, sizeBytes)
              .writeBytes(buffer, startIndex, sizeBytes);
      buffer.release();
      buffer = copy;
      startIndex = 0;
    }
  }

  void releaseBytes() {
    buffer.release();
    buffer = Unpooled.EMPTY_BUFFER;
    for (int index = 0; request.hasEntries() && index < request.commands.getCount(); index++) {
      if (request.commands.isIrregular(index)) {
        ProduceEntry entry = request.getEntry(index);
        entry.recompressedBatch = null;
        if (entry.recompressionBytes > 0) {
          processor.service.recompressionMemory.releaseEntry(entry);
        }
      }
    }
  }

  void recordCommit(long commitSequence) {
    hasSeveralCommits |=
        lastCommitSequence != commitSequence && lastCommitSequence != ProduceEntry.NO_COMMIT;
    lastCommitSequence = commitSequence;
  }

  void markAsResolved() {
    phase = Phase.RESOLVED;
  }

  @Override
  public void resumeRequest() {
    if (phase == Phase.VALIDATING && requireNonNull(validation).isDone()) {
      validation.join();
      long chargedBytes = getChargedBytes();
      submitRequest();
      processor.service.memory.addUsage(-chargedBytes);
    }
  }

  /** A response that lists invalid records is large, so only one may be pending. */
  @Override
  public boolean allowsPipelining() {
    return phase != Phase.VALIDATING
        && !hasRecordErrors
        && !processor.blocked
        && !processor.service.memory.isExhausted();
  }

  @Override
  public int getWeight() {
    return request.commands.getCount() + 4 + sizeBytes / 4096;
  }

  @Override
  public boolean tryWrite(ResponseOutput output) {
    if (phase != Phase.RESOLVED) {
      return false;
    }
    processor.writeResponse(request, output);
    endStage(ProduceStage.RESPOND);
    if (!hasRecordErrors) {
      loop.recycleOperation(this);
    }
    return true;
  }

  @Override
  public boolean outlivesConnection() {
    return request.acks == 0;
  }

  @Override
  public void cancelRequest() {
    cancelled = true;
    if (phase == Phase.VALIDATING) {
      var _ =
          requireNonNull(validation)
              .whenComplete(
                  (_, _) -> {
                    releaseBytes();
                    processor.service.memory.addUsage(-getChargedBytes());
                  });
    }
  }

  @Override
  public long getChargedBytes() {
    return sizeBytes + (long) request.commands.getCount() * ENTRY_SIZE_BYTES;
  }

  private void submitRequest() {
    phase = Phase.SUBMITTED;
    hasRecordErrors = request.hasRecordErrors;
    processor.recordAttempts(request);
    endStage(ProduceStage.VALIDATE);
    loop.submitOperation(this);
  }
}
