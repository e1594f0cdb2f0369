package io.tidelog.broker.partition;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.metadata.model.Topic;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a topic from the bytes of a request without allocating. Immutable; uses open addressing.
 */
public final class WireTopicTable {
  static final WireTopicTable EMPTY = new WireTopicTable(List.of());

  private final @Nullable WireTopic[] slotsById;
  private final @Nullable WireTopic[] slotsByName;
  private final int mask;

  private WireTopicTable(List<WireTopic> topics) {
    int slotCount = Integer.highestOneBit(Math.max(1, topics.size())) * 4;
    mask = slotCount - 1;
    slotsById = new WireTopic[slotCount];
    slotsByName = new WireTopic[slotCount];
    for (WireTopic topic : topics) {
      insertTopic(slotsById, hashId(topic.idHigh, topic.idLow), topic);
      insertTopic(
          slotsByName,
          hashName(Unpooled.wrappedBuffer(topic.utf8Name), 0, topic.utf8Name.length),
          topic);
    }
  }

  /** Returns a table of {@code topics} that shares the entries of unchanged ones. */
  WireTopicTable withTopics(Collection<Topic> topics) {
    // Parsing for each of many topics would stall the log thread.
    Map<Map<String, String>, BatchConfig> parsedConfigs = new HashMap<>();
    return new WireTopicTable(
        topics.stream()
            .map(
                topic -> {
                  WireTopic previous =
                      findById(
                          topic.topicId().getMostSignificantBits(),
                          topic.topicId().getLeastSignificantBits());
                  return previous != null && topic.equals(previous.topic)
                      ? previous
                      : new WireTopic(
                          topic,
                          parsedConfigs.computeIfAbsent(
                              BatchConfig.selectConfigs(topic), BatchConfig::parseConfig),
                          previous == null ? new TrafficCounters() : previous.getCounters());
                })
            .toList());
  }

  /** Reads an id or a name, whichever {@code version} of Produce or Fetch has. */
  public WireTopic readTopic(WireReader reader, short version) {
    if (version >= WireTopic.FIRST_TOPIC_ID_VERSION) {
      long idHigh = reader.readLong();
      long idLow = reader.readLong();
      WireTopic topic = findById(idHigh, idLow);
      if (topic != null) {
        return topic;
      }
      reader.countUnknownTopic(0);
      return new WireTopic(new byte[0], idHigh, idLow);
    }
    int length = reader.readStringLength();
    int index = reader.skipBytes(length);
    ByteBuf buffer = reader.getBuffer();
    for (int slot = hashName(buffer, index, length); ; slot++) {
      WireTopic topic = slotsByName[slot & mask];
      if (topic == null) {
        reader.countUnknownTopic(length);
        return new WireTopic(ByteBufUtil.getBytes(buffer, index, length), 0, 0);
      }
      if (hasName(topic, buffer, index, length)) {
        return topic;
      }
    }
  }

  Map<String, TrafficCounters> getCountersByName() {
    Map<String, TrafficCounters> counters = new HashMap<>();
    for (WireTopic topic : slotsById) {
      if (topic != null) {
        counters.put(topic.getName(), topic.getCounters());
      }
    }
    return counters;
  }

  @Nullable WireTopic findById(long idHigh, long idLow) {
    for (int slot = hashId(idHigh, idLow); ; slot++) {
      WireTopic topic = slotsById[slot & mask];
      if (topic == null || (topic.idHigh == idHigh && topic.idLow == idLow)) {
        return topic;
      }
    }
  }

  private void insertTopic(@Nullable WireTopic[] slots, int hash, WireTopic topic) {
    int slot = hash;
    while (slots[slot & mask] != null) {
      slot++;
    }
    slots[slot & mask] = topic;
  }

  private static boolean hasName(WireTopic topic, ByteBuf buffer, int index, int length) {
    if (topic.utf8Name.length != length) {
      return false;
    }
    for (int offset = 0; offset < length; offset++) {
      if (topic.utf8Name[offset] != buffer.getByte(index + offset)) {
        return false;
      }
    }
    return true;
  }

  private static int hashId(long idHigh, long idLow) {
    return mixBits(idHigh ^ idLow);
  }

  private static int hashName(ByteBuf buffer, int index, int length) {
    long hash = 0;
    for (int offset = 0; offset < length; offset++) {
      hash = hash * 131 + buffer.getByte(index + offset);
    }
    return mixBits(hash);
  }

  private static int mixBits(long value) {
    return (int) ((value * 0x9E3779B97F4A7C15L) >>> 32);
  }
}
