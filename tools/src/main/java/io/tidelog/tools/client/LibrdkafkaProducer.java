package io.tidelog.tools.client;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A librdkafka producer, which runs callbacks on the calling thread. It ignores the timestamp and
 * the headers of a record.
 */
public final class LibrdkafkaProducer implements ProducerClient {
  private static final int METADATA_TIMEOUT_MS = 60_000;
  private static final int TRANSACTION_CALL_TIMEOUT_MS = 15_000;
  private static final int VERSION_2_3 = 0x02030000;
  private static final Pattern REWOUND_SEQUENCE_ERROR =
      Pattern.compile("rewound sequence number.*?base seq ([0-9]+)");
  private static final Set<String> FENCING_ERRORS =
      Set.of("_FENCED", "PRODUCER_FENCED", "INVALID_PRODUCER_EPOCH");
  private static final long FULL_QUEUE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(50);

  // Constants of rdkafka.h, without the prefix RD_KAFKA_.
  private static final int EVENT_DR = 0x1;
  private static final int MSG_F_COPY = 0x2;
  private static final int PURGE_F_QUEUE = 0x1;
  private static final int ERR_QUEUE_FULL = -184;

  private final Librdkafka library;
  private final MemorySegment client;
  private final MemorySegment queue;
  private final Map<String, MemorySegment> topicsByName = new HashMap<>();
  private final Map<Long, SendCallback> callbacksBySendNumber = new HashMap<>();
  private long lastSendNumber;

  LibrdkafkaProducer(Librdkafka library, Map<String, Object> config) {
    this.library = library;
    client = library.createClient(false, EVENT_DR, config);
    queue = library.callPointer("queue_get_main", client);
  }

  /** Fails the sends that are not in flight. */
  public void purgeQueue() {
    library.callChecked("purge", client, PURGE_F_QUEUE);
  }

  /** Passes each log message to {@code listener}, on the library's thread that writes it. */
  @SuppressWarnings("restricted")
  public void setLogListener(Consumer<String> listener) throws ReflectiveOperationException {
    Consumer<MemorySegment> decoder =
        text -> listener.accept(text.reinterpret(Long.MAX_VALUE).getString(0));
    MethodHandle accept =
        MethodHandles.lookup()
            .unreflect(Consumer.class.getMethod("accept", Object.class))
            .bindTo(decoder);
    // The arguments are the client, the level, the facility and the text.
    var signature = FunctionDescriptor.ofVoid(ADDRESS, JAVA_INT, ADDRESS, ADDRESS);
    MethodHandle callback =
        MethodHandles.dropArguments(accept, 0, Object.class, int.class, Object.class)
            .asType(signature.toMethodType());
    library.callVoid(
        "set_logger",
        client,
        Linker.nativeLinker().upcallStub(callback, signature, Arena.global()));
  }

  /** Returns the name of the error that has ended this producer, such as {@code _FENCED}. */
  public Optional<String> findFatalError() {
    int errorCode = library.callInt("fatal_error", client, MemorySegment.NULL, 0L);
    return errorCode == 0
        ? Optional.empty()
        : Optional.of(library.callString("err2name", errorCode));
  }

  /**
   * Returns the base sequence of the batch at which a defect of librdkafka before 2.3 has ended
   * this producer. Those versions count a batch that timed out as acknowledged, so a sequence error
   * for its retry is fatal.
   */
  public OptionalInt findRewoundSequence() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment text = arena.allocate(Librdkafka.ERROR_TEXT_SIZE_BYTES);
      if (library.callInt("version") >= VERSION_2_3
          || library.callInt("fatal_error", client, text, text.byteSize()) == 0) {
        return OptionalInt.empty();
      }
      Matcher matcher = REWOUND_SEQUENCE_ERROR.matcher(text.getString(0));
      return matcher.find()
          ? OptionalInt.of(Integer.parseInt(matcher.group(1)))
          : OptionalInt.empty();
    }
  }

  @Override
  public void loadMetadata(List<String> topics) {
    topics.forEach(this::openTopic);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment result = arena.allocate(ADDRESS);
      library.callChecked(
          "metadata", client, /* all_topics */ 0, MemorySegment.NULL, result, METADATA_TIMEOUT_MS);
      library.callVoid("metadata_destroy", result.get(ADDRESS, 0));
    }
  }

  @Override
  public void sendRecord(ProducerRecord<byte[], byte[]> record, SendCallback callback) {
    long sendNumber = ++lastSendNumber;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment key = copyBytes(arena, record.key());
      MemorySegment value = copyBytes(arena, record.value());
      while (library.callInt(
              "produce",
              openTopic(record.topic()),
              record.partition(),
              MSG_F_COPY,
              value,
              value.byteSize(),
              key,
              key.byteSize(),
              MemorySegment.ofAddress(sendNumber))
          != 0) {
        int errorCode = library.callInt("last_error");
        if (errorCode != ERR_QUEUE_FULL || Thread.currentThread().isInterrupted()) {
          callback.onCompletion(
              -1, new RecordNotSentException(library.callString("err2str", errorCode)));
          return;
        }
        pollCallbacks(FULL_QUEUE_TIMEOUT_NS);
      }
      callbacksBySendNumber.put(sendNumber, callback);
    }
  }

  @Override
  public void pollCallbacks(long timeoutNs) {
    int timeoutMs = Math.clamp(Math.ceilDiv(timeoutNs, 1_000_000), 0, Integer.MAX_VALUE);
    while (library.pollEvent(queue, timeoutMs, this::handleEvent)) {
      timeoutMs = 0;
    }
  }

  @Override
  public long getPendingCount() {
    return callbacksBySendNumber.size();
  }

  @Override
  public void initTransactions() {
    throwIfError(library.callPointer("init_transactions", client, TRANSACTION_CALL_TIMEOUT_MS));
  }

  @Override
  public void beginTransaction() {
    throwIfError(library.callPointer("begin_transaction", client));
  }

  @Override
  public void sendOffset(String groupId, TopicPartition partition, long offset) {
    MemorySegment metadata = library.callPointer("consumer_group_metadata_new", groupId);
    try (var offsets = library.createPartitionList(Map.of(partition, offset))) {
      throwIfError(
          library.callPointer(
              "send_offsets_to_transaction",
              client,
              offsets.pointer(),
              metadata,
              TRANSACTION_CALL_TIMEOUT_MS));
    } finally {
      library.callVoid("consumer_group_metadata_destroy", metadata);
    }
  }

  @Override
  public void commitTransaction() {
    endTransaction("commit_transaction");
  }

  @Override
  public void abortTransaction() {
    endTransaction("abort_transaction");
  }

  @Override
  public void close(Duration timeout) {
    waitForCallbacks(timeout);
    var error = new TimeoutException("The producer closed before it received a response");
    callbacksBySendNumber.values().forEach(callback -> callback.onCompletion(-1, error));
    topicsByName.values().forEach(topic -> library.callVoid("topic_destroy", topic));
    library.destroyClient(client, queue);
  }

  @CanIgnoreReturnValue
  private MemorySegment openTopic(String name) {
    return topicsByName.computeIfAbsent(
        name, _ -> library.callPointer("topic_new", client, name, MemorySegment.NULL));
  }

  private static MemorySegment copyBytes(Arena arena, byte @Nullable [] bytes) {
    return bytes == null ? MemorySegment.NULL : arena.allocateFrom(JAVA_BYTE, bytes);
  }

  /** Error events are ignored: a fatal error also fails the pending and all later sends. */
  private void handleEvent(int type, MemorySegment event) {
    if (type != EVENT_DR) {
      return;
    }
    for (Librdkafka.Message message : library.readMessages(event)) {
      SendCallback callback = requireNonNull(callbacksBySendNumber.remove(message.getOpaque()));
      if (message.getErrorCode() == 0) {
        callback.onCompletion(message.getOffset(), null);
      } else {
        callback.onCompletion(
            -1, new KafkaException(library.callString("err2str", message.getErrorCode())));
      }
    }
  }

  /** Both functions wait for the delivery reports, which only this thread can take. */
  private void endTransaction(String function) {
    if (!waitForCallbacks(Duration.ofMillis(TRANSACTION_CALL_TIMEOUT_MS))) {
      throw new TimeoutException("Records are unacknowledged before " + function);
    }
    throwIfError(library.callPointer(function, client, TRANSACTION_CALL_TIMEOUT_MS));
  }

  private void throwIfError(MemorySegment error) {
    if (error.address() != 0) {
      String message = library.callString("error_string", error);
      boolean retriable = library.callInt("error_is_retriable", error) != 0;
      boolean fenced = FENCING_ERRORS.contains(library.callString("error_name", error));
      library.callVoid("error_destroy", error);
      if (fenced) {
        throw new ProducerFencedException(message);
      }
      throw retriable ? new TimeoutException(message) : new KafkaException(message);
    }
  }
}
