package io.tidelog.tools.client;

import static io.tidelog.common.Invariants.checkState;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidelog.cloud.blocking.NativeLibrary;
import io.tidelog.common.settings.ConfigurationException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Calls librdkafka's C API on a 64-bit platform. Thread-safe. {@link NativeLibrary} describes how
 * arguments are passed.
 */
public final class Librdkafka implements ClientLibrary {
  /** A view of an {@code rd_kafka_message_t}, which is valid until its event is destroyed. */
  record Message(MemorySegment fields) {
    int getErrorCode() {
      return fields.get(JAVA_INT, 0);
    }

    long getTopicAddress() {
      return fields.get(JAVA_LONG, 8);
    }

    int getPartitionIndex() {
      return fields.get(JAVA_INT, 16);
    }

    @Nullable ByteBuffer copyValue() {
      return copyBytes(24);
    }

    @Nullable ByteBuffer copyKey() {
      return copyBytes(40);
    }

    long getOffset() {
      return fields.get(JAVA_LONG, 56);
    }

    long getOpaque() {
      return fields.get(JAVA_LONG, 64);
    }

    /** The field at {@code position} is a pointer, and the next field is its size in bytes. */
    private @Nullable ByteBuffer copyBytes(int position) {
      long address = fields.get(JAVA_LONG, position);
      if (address == 0) {
        return null;
      }
      byte[] bytes = new byte[Math.toIntExact(fields.get(JAVA_LONG, position + Long.BYTES))];
      MemorySegment.copy(ADDRESS_SPACE, JAVA_BYTE, address, bytes, 0, bytes.length);
      return ByteBuffer.wrap(bytes);
    }
  }

  /** An {@code rd_kafka_topic_partition_list_t} that this process owns. */
  record PartitionList(Librdkafka library, MemorySegment pointer) implements AutoCloseable {
    @Override
    public void close() {
      library.callVoid("topic_partition_list_destroy", pointer);
    }
  }

  private static final int EVENT_ERROR = 0x8;
  static final int ERROR_TEXT_SIZE_BYTES = 512;
  private static final int MESSAGE_SIZE_BYTES = 72;
  private static final int LIST_SIZE_BYTES = 16;
  private static final int LIST_ELEMENT_SIZE_BYTES = 64;
  private static final int DESTROY_WITHOUT_CONSUMER_CLOSE = 0x8;

  /** Reading through one segment avoids creating a segment for each pointer. */
  private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private final NativeLibrary functions;
  private final EventFunctions eventFunctions;

  public Librdkafka(String library) {
    try {
      SymbolLookup symbols = SymbolLookup.libraryLookup(library, Arena.global());
      functions = new NativeLibrary(symbols);
      eventFunctions = new EventFunctions(symbols);
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(
          "Cannot load "
              + library
              + ". Install librdkafka (Debian: librdkafka1), or name its file with --librdkafka.");
    }
  }

  @Override
  public LibrdkafkaProducer createProducer(Map<String, Object> config) {
    return new LibrdkafkaProducer(this, config);
  }

  @Override
  public ConsumerClient createConsumer(Map<String, Object> config) {
    return new LibrdkafkaConsumer(this, config);
  }

  @Override
  public String toString() {
    return "librdkafka";
  }

  /**
   * Returns an {@code rd_kafka_t} that reports errors and the events in {@code eventMask} on its
   * queues.
   */
  MemorySegment createClient(boolean consumer, int eventMask, Map<String, Object> config) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errorText = arena.allocate(ERROR_TEXT_SIZE_BYTES);
      MemorySegment configuration = callPointer("conf_new");
      callVoid("conf_set_events", configuration, eventMask | EVENT_ERROR);
      config.forEach(
          (key, value) -> {
            if (callInt(
                    "conf_set",
                    configuration,
                    key,
                    value.toString(),
                    errorText,
                    errorText.byteSize())
                != 0) {
              throw new ConfigurationException(
                  "Invalid librdkafka setting: " + errorText.getString(0));
            }
          });
      MemorySegment client =
          callPointer("new", consumer ? 1 : 0, configuration, errorText, errorText.byteSize());
      checkState(client.address() != 0, "%s", errorText.getString(0));
      return client;
    }
  }

  void destroyClient(MemorySegment client, MemorySegment queue) {
    callVoid("queue_destroy", queue);
    callVoid("destroy_flags", client, DESTROY_WITHOUT_CONSUMER_CLOSE);
  }

  /** Passes the next event and its type to {@code handler}, and returns whether there was one. */
  boolean pollEvent(
      MemorySegment queue, int timeoutMs, BiConsumer<Integer, MemorySegment> handler) {
    long event = eventFunctions.pollQueue(queue.address(), timeoutMs);
    if (event == 0) {
      return false;
    }
    try {
      handler.accept(eventFunctions.getType(event), MemorySegment.ofAddress(event));
      return true;
    } finally {
      eventFunctions.destroyEvent(event);
    }
  }

  List<Message> readMessages(MemorySegment event) {
    var messages = new ArrayList<Message>();
    for (long address = eventFunctions.takeMessage(event.address());
        address != 0;
        address = eventFunctions.takeMessage(event.address())) {
      messages.add(new Message(ADDRESS_SPACE.asSlice(address, MESSAGE_SIZE_BYTES)));
    }
    return messages;
  }

  PartitionList createPartitionList(Map<TopicPartition, Long> offsets) {
    MemorySegment list = callPointer("topic_partition_list_new", offsets.size());
    offsets.forEach(
        (partition, offset) -> {
          var _ =
              callPointer(
                  "topic_partition_list_add", list, partition.topic(), partition.partition());
          callChecked(
              "topic_partition_list_set_offset",
              list,
              partition.topic(),
              partition.partition(),
              offset);
        });
    return new PartitionList(this, list);
  }

  /** Returns the offsets of those elements of a partition list that have no error. */
  static Map<TopicPartition, Long> readPartitionList(MemorySegment pointer) {
    MemorySegment list = pointer.reinterpret(LIST_SIZE_BYTES);
    var offsets = new HashMap<TopicPartition, Long>();
    for (int index = 0; index < list.get(JAVA_INT, 0); index++) {
      MemorySegment element =
          list.get(ADDRESS, 8)
              .reinterpret(Integer.MAX_VALUE)
              .asSlice((long) index * LIST_ELEMENT_SIZE_BYTES);
      if (element.get(JAVA_INT, 48) == 0) {
        offsets.put(
            new TopicPartition(
                NativeLibrary.readString(element.get(ADDRESS, 0)), element.get(JAVA_INT, 8)),
            element.get(JAVA_LONG, 16));
      }
    }
    return offsets;
  }

  void callVoid(String name, Object... arguments) {
    var _ = callFunction(name, null, arguments);
  }

  int callInt(String name, Object... arguments) {
    return (int) callFunction(name, JAVA_INT, arguments);
  }

  MemorySegment callPointer(String name, Object... arguments) {
    return MemorySegment.ofAddress(callFunction(name, JAVA_LONG, arguments));
  }

  String callString(String name, Object... arguments) {
    return NativeLibrary.readString(callPointer(name, arguments));
  }

  /** Calls a function that returns an error code, which must be 0. */
  void callChecked(String name, Object... arguments) {
    int errorCode = callInt(name, arguments);
    if (errorCode != 0) {
      throw new KafkaException("rd_kafka_" + name + " failed: " + callString("err2str", errorCode));
    }
  }

  private long callFunction(String name, @Nullable ValueLayout resultLayout, Object[] arguments) {
    return functions.callFunction("rd_kafka_" + name, resultLayout, arguments).value();
  }
}
