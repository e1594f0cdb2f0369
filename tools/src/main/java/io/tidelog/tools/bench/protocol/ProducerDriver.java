package io.tidelog.tools.bench.protocol;

import io.netty.channel.EventLoop;
import io.tidelog.tools.bench.measure.RunMetrics;
import io.tidelog.tools.bench.traffic.RecordGenerator;
import io.tidelog.tools.bench.traffic.TelemetryRecord;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.client.ArrivalSchedule;
import io.tidelog.tools.client.LoadPeriod;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Feeds the protocol-level producers of one event loop. Its methods may be called from any thread.
 */
final class ProducerDriver {
  /** Above this, records wait, and their latency still counts from their intended time. */
  private static final long MAX_BUFFERED_BYTES = 64 << 20;

  private static final long POLL_INTERVAL_NS = 1_000_000;

  /** Limits how long a backlog of due records keeps the loop from its sockets. */
  private static final int MAX_RECORDS_PER_TASK = 1000;

  private final EventLoop loop;
  private final Traffic traffic;
  private final RecordGenerator generator;
  private final List<ProtocolProducer> producers;
  private final SplittableRandom random = new SplittableRandom();

  private long bufferedBytes;

  ProducerDriver(
      EventLoop loop,
      LeaderCache directory,
      Traffic traffic,
      RunMetrics metrics,
      int producerCount) {
    this.loop = loop;
    this.traffic = traffic;
    generator = new RecordGenerator(traffic);
    producers =
        Stream.generate(
                () ->
                    new ProtocolProducer(
                        loop, directory, traffic, metrics, change -> bufferedBytes += change))
            .limit(producerCount)
            .toList();
  }

  /** Gives each producer a new producer id. */
  CompletableFuture<Void> initProducers() {
    return CompletableFuture.allOf(
        producers.stream()
            .map(
                producer -> {
                  var result = new CompletableFuture<Void>();
                  loop.execute(() -> producer.initProducerId(result));
                  return result;
                })
            .toArray(CompletableFuture[]::new));
  }

  /**
   * Sends this driver's share of the load. The future completes when every record has an outcome.
   */
  CompletableFuture<Void> sendLoad(LoadPeriod period) {
    var schedule =
        traffic.createSchedule(period, (double) producers.size() / traffic.producerCount());
    var completion = new CompletableFuture<Void>();
    loop.execute(() -> sendDueRecords(schedule, completion));
    return completion;
  }

  /** Sends one record of the smallest size from each producer to each partition. */
  CompletableFuture<Void> sendToEveryPartition() {
    var completion = new CompletableFuture<Void>();
    loop.execute(
        () -> {
          for (ProtocolProducer producer : producers) {
            for (int partitionIndex : traffic.writtenIndexes().stream().toArray()) {
              long nowNs = System.nanoTime();
              generator.generateRecord(nowNs, partitionIndex, TelemetryRecord.MIN_SIZE_BYTES);
              producer.appendRecord(generator, nowNs);
            }
          }
          completeWhenFlushed(completion);
        });
    return completion;
  }

  private void sendDueRecords(ArrivalSchedule schedule, CompletableFuture<Void> completion) {
    long nowNs = System.nanoTime();
    int count = 0;
    while (count < MAX_RECORDS_PER_TASK
        && bufferedBytes < MAX_BUFFERED_BYTES
        && schedule.runIfDue(nowNs, this::sendRecord)) {
      count++;
    }
    if (schedule.hasNext(nowNs)) {
      long delayNs =
          bufferedBytes < MAX_BUFFERED_BYTES
              ? schedule.getIntendedTimeNs() - System.nanoTime()
              : POLL_INTERVAL_NS;
      var _ =
          loop.schedule(() -> sendDueRecords(schedule, completion), delayNs, TimeUnit.NANOSECONDS);
    } else {
      completeWhenFlushed(completion);
    }
  }

  private void sendRecord(long intendedTimeNs) {
    generator.generateRecord(intendedTimeNs);
    producers.get(random.nextInt(producers.size())).appendRecord(generator, intendedTimeNs);
  }

  private void completeWhenFlushed(CompletableFuture<Void> completion) {
    if (bufferedBytes == 0) {
      completion.complete(null);
    } else {
      var _ =
          loop.schedule(
              () -> completeWhenFlushed(completion), POLL_INTERVAL_NS, TimeUnit.NANOSECONDS);
    }
  }
}
