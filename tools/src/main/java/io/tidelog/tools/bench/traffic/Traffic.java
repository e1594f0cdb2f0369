package io.tidelog.tools.bench.traffic;

import static java.util.Objects.requireNonNull;

import io.tidelog.tools.client.ArrivalSchedule;
import io.tidelog.tools.client.LoadPeriod;
import io.tidelog.tools.client.TopicLayout;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.record.internal.CompressionType;

/**
 * The traffic of one generator process.
 *
 * @param sourceId a random number that marks this process's records
 * @param writtenIndexes the partitions to which this process sends; never modified
 * @param topicSkew the Zipf exponent of topic popularity
 * @param bytesPerSecondFromSecond the offered rate of values, by the second at which it begins
 */
public record Traffic(
    int sourceId,
    TopicLayout layout,
    BitSet writtenIndexes,
    RecordSizes recordSizes,
    Payload payload,
    double topicSkew,
    NavigableMap<Integer, Double> bytesPerSecondFromSecond,
    int producerCount,
    int batchBytes,
    int lingerMs,
    CompressionType compression) {
  /** Returns the traffic of a caller that chooses the partition and the time of each record. */
  public static Traffic createUnscheduled(TopicLayout layout, RecordSizes sizes, Payload payload) {
    return new Traffic(
        new Random().nextInt(),
        layout,
        new BitSet(),
        sizes,
        payload,
        0,
        new TreeMap<>(),
        1,
        0,
        0,
        CompressionType.NONE);
  }

  /** Returns the send times of a sender that has the fraction {@code share} of the traffic. */
  public ArrivalSchedule createSchedule(LoadPeriod period, double share) {
    double recordsPerByte = share / recordSizes.getMeanBytes();
    return ArrivalSchedule.createPoisson(
        period, elapsedNs -> getBytesPerSecond(elapsedNs) * recordsPerByte);
  }

  public double getBytesPerSecond(long elapsedNs) {
    return requireNonNull(
            bytesPerSecondFromSecond.floorEntry((int) TimeUnit.NANOSECONDS.toSeconds(elapsedNs)))
        .getValue();
  }
}
