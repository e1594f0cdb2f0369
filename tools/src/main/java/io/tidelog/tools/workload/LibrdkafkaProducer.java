package io.tidelog.tools.workload;

import static java.util.Objects.requireNonNull;

import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Values;
import io.tidelog.tools.client.Librdkafka;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** An idempotent librdkafka producer. Confined to one thread. */
class LibrdkafkaProducer implements ProducerClient {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(60);

  private final Librdkafka library;
  private final MemorySegment client;
  private final MemorySegment queue;
  private final Map<String, MemorySegment> topicsByName = new HashMap<>();
  private final Map<Long, Callback> callbacksByValueId = new HashMap<>();

  LibrdkafkaProducer(
      WorkloadContext context, String clientId, Librdkafka library, Map<String, ?> overrides) {
    this.library = library;
    var config =
        context.createLibrdkafkaConfig(
            clientId, Map.of("enable.idempotence", true, "compression.type", "lz4"));
    config.putAll(overrides);
    client =
        library.createClient(
            false, Librdkafka.EVENT_DELIVERY_REPORT | Librdkafka.EVENT_ERROR, config);
    queue = library.callPointer("queue_get_main", client);
  }

  MemorySegment getHandle() {
    return client;
  }

  @Override
  public boolean isIdempotent() {
    return true;
  }

  @Override
  public void sendRecord(TopicPartition partition, long valueId, Callback callback) {
    MemorySegment topic =
        topicsByName.computeIfAbsent(
            partition.topic(),
            name -> library.callPointer("topic_new", client, name, MemorySegment.NULL));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment value = arena.allocateFrom(ValueLayout.JAVA_BYTE, Values.createValue(valueId));
      if (library.callInt(
              "produce",
              topic,
              partition.partition(),
              Librdkafka.COPY_PAYLOAD,
              value,
              value.byteSize(),
              MemorySegment.NULL,
              0L,
              MemorySegment.ofAddress(valueId))
          == 0) {
        callbacksByValueId.put(valueId, callback);
      } else {
        callback.onCompletion(
            Outcome.FAILED, -1, library.callString("err2str", library.callInt("last_error")));
      }
    }
  }

  @Override
  public void deliverCallbacks() {
    while (library.pollEvent(queue, 0, this::handleEvent)) {}
  }

  /** Error events are ignored: a fatal error also fails the pending and all later sends. */
  private void handleEvent(int type, MemorySegment event) {
    if (type != Librdkafka.EVENT_DELIVERY_REPORT) {
      return;
    }
    for (Librdkafka.Message message : library.readMessages(event)) {
      Callback callback = requireNonNull(callbacksByValueId.remove(message.opaque()));
      if (message.errorCode() == 0) {
        callback.onCompletion(Outcome.SUCCEEDED, message.offset(), null);
      } else {
        callback.onCompletion(
            Outcome.UNKNOWN, -1, library.callString("err2str", message.errorCode()));
      }
    }
  }

  /** Returns whether every send has completed within {@code timeout}. */
  boolean waitForCallbacks(Duration timeout) {
    long startNs = System.nanoTime();
    while (!callbacksByValueId.isEmpty() && System.nanoTime() - startNs < timeout.toNanos()) {
      var _ = library.pollEvent(queue, 100, this::handleEvent);
    }
    return callbacksByValueId.isEmpty();
  }

  @Override
  public void close() {
    close(CLOSE_TIMEOUT);
  }

  void close(Duration timeout) {
    var _ = waitForCallbacks(timeout);
    callbacksByValueId
        .values()
        .forEach(
            callback ->
                callback.onCompletion(
                    Outcome.UNKNOWN, -1, "no response before the producer closed"));
    topicsByName.values().forEach(topic -> library.callVoid("topic_destroy", topic));
    library.destroyClient(client, queue);
  }
}
