package io.tidelog.tools.client;

import static io.tidelog.common.Invariants.checkState;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidelog.common.settings.ConfigurationException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Calls librdkafka's C API on a 64-bit platform. Thread-safe. An argument's C type follows from its
 * Java type: Integer is int, Long is int64_t or size_t, and String or MemorySegment is a pointer.
 */
public final class Librdkafka {
  /** The fields of an {@code rd_kafka_message_t}. */
  public record Message(
      int errorCode,
      String topic,
      int partitionIndex,
      byte[] key,
      byte[] value,
      long offset,
      long opaque) {}

  public static final int EVENT_DELIVERY_REPORT = 0x1;
  public static final int EVENT_FETCH = 0x2;
  public static final int EVENT_ERROR = 0x8;
  public static final int EVENT_REBALANCE = 0x10;
  public static final int EVENT_OFFSET_COMMIT = 0x20;

  /** The flag of {@code rd_kafka_produce} that copies the value. */
  public static final int COPY_PAYLOAD = 0x2;

  /** The error code of a rebalance event that assigns partitions. */
  public static final int ASSIGN_PARTITIONS = -175;

  /**
   * BAD_MSG, BAD_COMPRESSION, FATAL, AUTO_OFFSET_RESET and LOG_TRUNCATION; others are transient.
   */
  public static final Set<Integer> PERMANENT_ERROR_CODES = Set.of(-199, -198, -150, -140, -139);

  /**
   * Nagle's algorithm, which old versions leave on, holds a request until the previous one's TCP
   * ACK.
   */
  public static final Map<String, Object> LOAD_DEFAULTS =
      Map.of("socket.nagle.disable", true, "log_level", 2);

  private static final int ERROR_TEXT_SIZE_BYTES = 512;
  private static final int MESSAGE_SIZE_BYTES = 72;
  private static final int LIST_SIZE_BYTES = 16;
  private static final int LIST_ELEMENT_SIZE_BYTES = 64;
  private static final int DESTROY_WITHOUT_CONSUMER_CLOSE = 0x8;

  private final SymbolLookup symbols;
  private final Map<String, MethodHandle> handlesByName = new ConcurrentHashMap<>();

  public Librdkafka(String library) {
    try {
      symbols = SymbolLookup.libraryLookup(library, Arena.global());
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(
          "Cannot load "
              + library
              + ". Install librdkafka (Debian: librdkafka1), or name its file with --librdkafka.");
    }
  }

  /** Returns an {@code rd_kafka_t} that reports the events in {@code eventMask} on its queues. */
  public MemorySegment createClient(boolean consumer, int eventMask, Map<String, Object> config) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errorText = arena.allocate(ERROR_TEXT_SIZE_BYTES);
      MemorySegment configuration = callPointer("conf_new");
      callVoid("conf_set_events", configuration, eventMask);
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

  public void destroyClient(MemorySegment client, MemorySegment queue) {
    callVoid("queue_destroy", queue);
    callVoid("destroy_flags", client, DESTROY_WITHOUT_CONSUMER_CLOSE);
  }

  /** Passes the next event and its type to {@code handler}, and returns whether there was one. */
  public boolean pollEvent(
      MemorySegment queue, int timeoutMs, BiConsumer<Integer, MemorySegment> handler) {
    MemorySegment event = callPointer("queue_poll", queue, timeoutMs);
    if (event.address() == 0) {
      return false;
    }
    try {
      handler.accept(callInt("event_type", event), event);
      return true;
    } finally {
      callVoid("event_destroy", event);
    }
  }

  public List<Message> readMessages(MemorySegment event) {
    var messages = new ArrayList<Message>();
    for (MemorySegment pointer = callPointer("event_message_next", event);
        pointer.address() != 0;
        pointer = callPointer("event_message_next", event)) {
      MemorySegment message = pointer.reinterpret(MESSAGE_SIZE_BYTES);
      messages.add(
          new Message(
              /* errorCode= */ message.get(JAVA_INT, 0),
              /* topic= */ callString("topic_name", message.get(ADDRESS, 8)),
              /* partitionIndex= */ message.get(JAVA_INT, 16),
              /* key= */ message
                  .get(ADDRESS, 40)
                  .reinterpret(message.get(JAVA_LONG, 48))
                  .toArray(JAVA_BYTE),
              /* value= */ message
                  .get(ADDRESS, 24)
                  .reinterpret(message.get(JAVA_LONG, 32))
                  .toArray(JAVA_BYTE),
              /* offset= */ message.get(JAVA_LONG, 56),
              /* opaque= */ message.get(JAVA_LONG, 64)));
    }
    return messages;
  }

  /** Returns an {@code rd_kafka_topic_partition_list_t}, which the caller destroys. */
  public MemorySegment createPartitionList(Map<TopicPartition, Long> offsets) {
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
    return list;
  }

  /** Returns the offsets of those elements of a partition list that have no error. */
  public Map<TopicPartition, Long> readPartitionList(MemorySegment pointer) {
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
                element.get(ADDRESS, 0).reinterpret(Integer.MAX_VALUE).getString(0),
                element.get(JAVA_INT, 8)),
            element.get(JAVA_LONG, 16));
      }
    }
    return offsets;
  }

  public void callVoid(String name, Object... arguments) {
    var _ = callFunction(name, null, arguments);
  }

  public int callInt(String name, Object... arguments) {
    return (int) callFunction(name, JAVA_INT, arguments);
  }

  public MemorySegment callPointer(String name, Object... arguments) {
    return (MemorySegment) callFunction(name, ADDRESS, arguments);
  }

  public String callString(String name, Object... arguments) {
    return callPointer(name, arguments).reinterpret(Integer.MAX_VALUE).getString(0);
  }

  /** Calls a function that returns an error code, which must be 0. */
  public void callChecked(String name, Object... arguments) {
    int errorCode = callInt(name, arguments);
    checkState(errorCode == 0, "rd_kafka_%s returned errorCode=%d", name, errorCode);
  }

  private Object callFunction(
      String name, @Nullable MemoryLayout resultLayout, Object[] arguments) {
    try (Arena arena = Arena.ofConfined()) {
      return handlesByName
          .computeIfAbsent(name, _ -> linkFunction(name, resultLayout, arguments))
          .invokeWithArguments(
              Arrays.stream(arguments)
                  .map(
                      argument ->
                          argument instanceof String text ? arena.allocateFrom(text) : argument)
                  .toArray());
    } catch (Throwable e) {
      throw new LinkageError("Cannot call rd_kafka_" + name, e);
    }
  }

  private MethodHandle linkFunction(
      String name, @Nullable MemoryLayout resultLayout, Object[] arguments) {
    MemoryLayout[] layouts =
        Arrays.stream(arguments)
            .map(
                argument ->
                    switch (argument) {
                      case Integer _ -> JAVA_INT;
                      case Long _ -> JAVA_LONG;
                      default -> ADDRESS;
                    })
            .toArray(MemoryLayout[]::new);
    return Linker.nativeLinker()
        .downcallHandle(
            symbols.findOrThrow("rd_kafka_" + name),
            resultLayout == null
                ? FunctionDescriptor.ofVoid(layouts)
                : FunctionDescriptor.of(resultLayout, layouts));
  }
}
