package io.tidelog.tools.bench.traffic;

import io.tidelog.tools.client.TopicLayout;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;

/** Draws keyed records with fresh values. Not thread-safe; each call reuses the arrays. */
public final class RecordGenerator {
  private static final int KEY_COUNT = 2_000_000;
  private static final int KEY_DIGIT_COUNT = 7;

  private final Traffic traffic;
  private final SplittableRandom random = new SplittableRandom(new Random().nextLong());
  private final double[] cumulativeWeights;
  private final byte[] key = "vehicle-0000000".getBytes(StandardCharsets.US_ASCII);
  private final byte[] value;
  private int partitionIndex;
  private int sizeBytes;
  private int checksum;

  public RecordGenerator(Traffic traffic) {
    this.traffic = traffic;
    value = new byte[traffic.recordSizes().maxBytes()];
    cumulativeWeights =
        IntStream.rangeClosed(1, traffic.layout().getTopics().size())
            .mapToDouble(rank -> Math.pow(rank, -traffic.topicSkew()))
            .toArray();
    for (int index = 1; index < cumulativeWeights.length; index++) {
      cumulativeWeights[index] += cumulativeWeights[index - 1];
    }
  }

  public void generateRecord(long intendedTimeNs) {
    int drawnIndex;
    do {
      drawnIndex = drawKey();
    } while (!traffic.writtenIndexes().get(drawnIndex));
    generateRecord(intendedTimeNs, drawnIndex, traffic.recordSizes().drawSize(random));
  }

  /** Draws a topic and a key, and returns the partition index that the Java client would choose. */
  private int drawKey() {
    for (int index = 1, keyNumber = random.nextInt(KEY_COUNT);
        index <= KEY_DIGIT_COUNT;
        index++, keyNumber /= 10) {
      key[key.length - index] = (byte) ('0' + keyNumber % 10);
    }
    int searchResult =
        Arrays.binarySearch(
            cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
    TopicLayout.TopicRange topic =
        traffic.layout().getTopics().get(searchResult < 0 ? -searchResult - 1 : searchResult);
    return topic.firstIndex() + Utils.toPositive(Utils.murmur2(key)) % topic.partitionCount();
  }

  public void generateRecord(long intendedTimeNs, int partitionIndex, int sizeBytes) {
    this.partitionIndex = partitionIndex;
    this.sizeBytes = sizeBytes;
    checksum =
        TelemetryRecord.writeValue(
            key, value, sizeBytes, traffic, partitionIndex, intendedTimeNs, random);
  }

  public byte[] getKey() {
    return key;
  }

  /** Returns an array whose first {@link #getSizeBytes} bytes are the value. */
  public byte[] getValue() {
    return value;
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  public int getPartitionIndex() {
    return partitionIndex;
  }

  public int getChecksum() {
    return checksum;
  }
}
