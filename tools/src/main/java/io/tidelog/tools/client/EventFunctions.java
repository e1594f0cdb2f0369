package io.tidelog.tools.client;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;

/**
 * The functions of librdkafka that a consumer calls for each record, with exact signatures and
 * pointers as addresses. They wait for no I/O, so a reflective call would be most of a record's
 * cost. See journal/bugs/fault-test-librdkafka-consumer-falls-behind.md. Thread-safe.
 */
final class EventFunctions {
  private final MethodHandle queuePoll;
  private final MethodHandle eventType;
  private final MethodHandle eventMessageNext;
  private final MethodHandle eventDestroy;

  EventFunctions(SymbolLookup symbols) {
    queuePoll =
        linkFunction(symbols, "queue_poll", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT));
    eventType = linkFunction(symbols, "event_type", FunctionDescriptor.of(JAVA_INT, JAVA_LONG));
    eventMessageNext =
        linkFunction(symbols, "event_message_next", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG));
    eventDestroy = linkFunction(symbols, "event_destroy", FunctionDescriptor.ofVoid(JAVA_LONG));
  }

  /** Returns the next event, or 0 after {@code timeoutMs}. */
  long pollQueue(long queue, int timeoutMs) {
    try {
      return (long) queuePoll.invokeExact(queue, timeoutMs);
    } catch (Throwable e) {
      throw new LinkageError("Cannot call rd_kafka_queue_poll", e);
    }
  }

  int getType(long event) {
    try {
      return (int) eventType.invokeExact(event);
    } catch (Throwable e) {
      throw new LinkageError("Cannot call rd_kafka_event_type", e);
    }
  }

  /** Returns 0 after the last message. */
  long takeMessage(long event) {
    try {
      return (long) eventMessageNext.invokeExact(event);
    } catch (Throwable e) {
      throw new LinkageError("Cannot call rd_kafka_event_message_next", e);
    }
  }

  void destroyEvent(long event) {
    try {
      eventDestroy.invokeExact(event);
    } catch (Throwable e) {
      throw new LinkageError("Cannot call rd_kafka_event_destroy", e);
    }
  }

  private static MethodHandle linkFunction(
      SymbolLookup symbols, String name, FunctionDescriptor signature) {
    return Linker.nativeLinker().downcallHandle(symbols.findOrThrow("rd_kafka_" + name), signature);
  }
}
