package io.tidelog.simulation;

import static io.tidelog.simulation.Violation.checkInvariant;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.log.api.BatchRange;
import io.tidelog.log.api.HotReader;
import io.tidelog.log.api.LeaderPartition;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.record.internal.Record;

/**
 * Reads one partition as the Fetch and ListOffsets handlers do, on any broker that believes that it
 * owns the partition, and compares each answer with the reference log.
 */
final class SimulatedReader {
  private static final long RETRY_DELAY_MS = 200;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final ReferenceLog reference;
  private final ReadChecker checker;

  SimulatedReader(SimulatedCluster cluster, ReferenceLog reference) {
    this.cluster = cluster;
    this.random = cluster.getRandom();
    this.reference = reference;
    checker = new ReadChecker(reference, cluster.getTrace());
  }

  /** Sends one random request to each broker. */
  void sendRequests() {
    for (SimulatedBroker broker : cluster.getBrokers()) {
      if (broker.getLog().findPartition(reference.getPartitionId()) != null) {
        broker.getProcess().execute(() -> handleRandomRequest(broker));
      }
    }
  }

  /** Reads from logStartOffset to the current end, with retries. */
  CompletableFuture<Void> readWholeLog() {
    var done = new CompletableFuture<Void>();
    readFrom(0, reference.getEndOffset(), done);
    return done;
  }

  private void readFrom(long offset, long endOffset, CompletableFuture<Void> done) {
    long startOffset = Math.max(offset, reference.getLogStartOffset());
    if (startOffset >= endOffset || reference.isDeleted()) {
      done.complete(null);
      return;
    }
    Runnable retry =
        () ->
            cluster
                .getClientProcess()
                .scheduleMs(RETRY_DELAY_MS, () -> readFrom(startOffset, endOffset, done));
    SimulatedBroker broker = cluster.findHolder(reference.getPartitionId());
    LeaderPartition partition =
        broker == null || broker.getProcess().isKilled()
            ? null
            : broker.findActivePartition(reference.getPartitionId());
    if (partition == null || partition.getHighWatermark() < endOffset) {
      retry.run();
    } else {
      // A drain that was still on its way to the controller ends the process.
      var response = new CompletableFuture<Long>();
      broker.getProcess().getIncomingCalls().add(response);
      readBatches(
          broker,
          partition,
          startOffset,
          1 << 20,
          response::complete,
          () -> response.cancel(false));
      cluster
          .getClientProcess()
          .onCompletion(
              response, nextOffset -> readFrom(nextOffset, endOffset, done), _ -> retry.run());
    }
  }

  private void handleRandomRequest(SimulatedBroker broker) {
    LeaderPartition partition = broker.findActivePartition(reference.getPartitionId());
    if (partition == null || reference.isDeleted()) {
      return;
    }
    long startOffset = partition.getLogStartOffset();
    long highWatermark = partition.getHighWatermark();
    int choice = random.nextInt(8);
    if (choice < 3 || startOffset == highWatermark) {
      listEndOffset(broker, partition);
    } else if (choice == 3 && !reference.getTopic().isInternal()) {
      searchTimestamp(broker, partition);
    } else {
      long offset =
          random.nextLong(
              choice < 6 ? Math.max(startOffset, highWatermark - 20) : startOffset, highWatermark);
      readBatches(broker, partition, offset, random.nextInt(1, 32 << 10), _ -> {}, () -> {});
    }
  }

  private void listEndOffset(SimulatedBroker broker, LeaderPartition partition) {
    long highWatermark = partition.getHighWatermark();
    boolean replaced = partition.getLeaderEpoch() < reference.getLeaderEpoch();
    long finalEndOffset = reference.getEndOffset();
    broker
        .getProcess()
        .onCompletion(
            broker.getLog().awaitCommit(broker.getLog().requestCommit()),
            confirmed -> {
              cluster
                  .getTrace()
                  .countPath(confirmed ? "read.end_offset" : "read.end_offset_refused");
              checkInvariant(
                  !confirmed || (!replaced && highWatermark >= finalEndOffset),
                  "no stale read",
                  "%s reported, in leaderEpoch=%d, highWatermark=%d after reaching %d",
                  reference,
                  partition.getLeaderEpoch(),
                  highWatermark,
                  finalEndOffset);
            },
            this::checkError);
  }

  private void searchTimestamp(SimulatedBroker broker, LeaderPartition partition) {
    long startOffset = partition.getLogStartOffset();
    List<Record> records = reference.getRecords(startOffset, partition.getHighWatermark());
    boolean highest = random.nextBoolean();
    long timestamp =
        highest
            ? records.stream().mapToLong(Record::timestamp).max().orElseThrow()
            : cluster.drawElement(records).timestamp() + random.nextInt(2);
    Optional<Long> expected =
        records.stream()
            .filter(record -> record.timestamp() >= timestamp)
            .findFirst()
            .map(Record::offset);
    broker
        .getProcess()
        .onCompletion(
            highest ? partition.findMaxTimestamp() : partition.findOffset(timestamp),
            match -> {
              cluster.getTrace().countPath("read.timestamp");
              checkInvariant(
                  match.map(TimestampedOffset::offset).equals(expected)
                      || reference.getRetainedStartOffset() > startOffset
                      || reference.isDeleted(),
                  "timestamp search",
                  "%s found %s for timestamp=%d, highest=%b, expected %s",
                  reference,
                  match,
                  timestamp,
                  highest,
                  expected);
            },
            this::checkError);
  }

  private void readBatches(
      SimulatedBroker broker,
      LeaderPartition partition,
      long offset,
      int maxBytes,
      LongConsumer onRead,
      Runnable onFailure) {
    long endOffset = partition.getHighWatermark();
    long stableOffset = partition.getLastStableOffset();
    ByteBuf output = Unpooled.buffer();
    HotReader reader = broker.getLog().createHotReader();
    var range = new BatchRange();
    boolean cached =
        reader.locateBatches(
                partition.getSlot(),
                partition.getVersion(),
                offset,
                endOffset,
                maxBytes,
                true,
                range)
            && reader.readBatches(
                partition.getSlot(),
                partition.getVersion(),
                offset,
                range,
                (segment, index, sizeBytes) ->
                    output.writeBytes(segment.getBuffer(), index, sizeBytes));
    reader.unpinSegments();
    long nextOffset = cached ? range.getNextOffset() : -1;
    String path = nextOffset < 0 ? "read.cold" : "read.hot";
    broker
        .getProcess()
        .onCompletion(
            nextOffset < 0
                ? partition.readCold(offset, endOffset, maxBytes)
                : CompletableFuture.completedFuture(
                    new ReadResult(
                        output, nextOffset, partition.getAbortedTransactions(offset, nextOffset))),
            result -> {
              cluster.getTrace().countPath(path);
              if (!reference.isDeleted()) {
                checker.checkRead(offset, endOffset, stableOffset, result);
              }
              result.batches().release();
              onRead.accept(result.nextOffset());
            },
            error -> {
              checkError(error);
              cluster.getTrace().countPath("read.failed");
              cluster.getTrace().printMessage("Read failed: " + error);
              onFailure.run();
            });
  }

  private void checkError(Throwable error) {
    cluster.getTrace().checkError(error.toString());
  }
}
