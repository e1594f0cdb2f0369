package io.tidelog.bench.checker.workload;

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
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls librdkafka's C API on a 64-bit platform. Thread-safe. An argument's C type follows from its
 * Java type: Integer is int, Long is int64_t or size_t, and String or MemorySegment is a pointer.
 */
final class Librdkafka {
  /** The fields of an {@code rd_kafka_message_t}. */
  record Message(
      int errorCode, String topic, int partitionIndex, byte[] value, long offset, long opaque) {}

  static final int EVENT_DELIVERY_REPORT = 0x1;
  static final int EVENT_FETCH = 0x2;
  static final int EVENT_ERROR = 0x8;
  static final int EVENT_REBALANCE = 0x10;

  private static final int ERROR_TEXT_SIZE_BYTES = 512;
  private static final int MESSAGE_SIZE_BYTES = 72;
  private static final int DESTROY_WITHOUT_CONSUMER_CLOSE = 0x8;

  private final SymbolLookup symbols;
  private final Map<String, MethodHandle> handlesByName = new ConcurrentHashMap<>();

  Librdkafka(String library) {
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
  MemorySegment createClient(boolean consumer, int eventMask, Map<String, Object> config) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errorText = arena.allocate(ERROR_TEXT_SIZE_BYTES);
      MemorySegment configuration = callPointer("conf_new");
      callVoid("conf_set_events", configuration, eventMask);
      config.forEach(
          (key, value) ->
              checkState(
                  callInt(
                          "conf_set",
                          configuration,
                          key,
                          value.toString(),
                          errorText,
                          errorText.byteSize())
                      == 0,
                  "%s",
                  errorText.getString(0)));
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

  List<Message> readMessages(MemorySegment event) {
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
              /* value= */ message
                  .get(ADDRESS, 24)
                  .reinterpret(message.get(JAVA_LONG, 32))
                  .toArray(JAVA_BYTE),
              /* offset= */ message.get(JAVA_LONG, 56),
              /* opaque= */ message.get(JAVA_LONG, 64)));
    }
    return messages;
  }

  void callVoid(String name, Object... arguments) {
    var _ = callFunction(name, null, arguments);
  }

  int callInt(String name, Object... arguments) {
    return (int) callFunction(name, JAVA_INT, arguments);
  }

  MemorySegment callPointer(String name, Object... arguments) {
    return (MemorySegment) callFunction(name, ADDRESS, arguments);
  }

  String callString(String name, Object... arguments) {
    return callPointer(name, arguments).reinterpret(Integer.MAX_VALUE).getString(0);
  }

  /** Calls a function that returns an error code, which must be 0. */
  void callChecked(String name, Object... arguments) {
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
