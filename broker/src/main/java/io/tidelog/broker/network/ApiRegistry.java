package io.tidelog.broker.network;

import static io.tidelog.common.Invariants.checkState;
import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.AuditEvent;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * What the control plane adds to the Kafka listener. ApiVersions is derived from it. Filled by one
 * thread before the listener is constructed, and read-only afterwards.
 */
public final class ApiRegistry {
  /** A handler and the inclusive range of versions that it supports. */
  public record Registration(short minVersion, short maxVersion, ApiHandler handler) {}

  /**
   * Creates the missing topics of Metadata requests. {@code createTopic} gets a topic name and must
   * not block. It completes with NONE if the topic was created, and otherwise with the error to
   * report.
   */
  public record AutomaticTopicCreator(
      BooleanSupplier enabled, Function<String, CompletableFuture<Errors>> createTopic) {}

  private final Map<ApiKeys, Registration> registrations = new EnumMap<>(ApiKeys.class);
  private final Map<String, Short> featureLevels = new TreeMap<>();
  private @Nullable AutomaticTopicCreator topicCreator;
  private @Nullable TransactionVerifier transactionVerifier;
  private @Nullable Supplier<CompletableFuture<Long>> producerIdAllocator;
  private Consumer<KafkaRequest> handshakeListener = _ -> {};
  private Consumer<AuditEvent> auditRecorder = _ -> {};

  public void registerHandler(ApiKeys apiKey, int minVersion, int maxVersion, ApiHandler handler) {
    checkState(
        apiKey.oldestVersion() <= minVersion
            && minVersion <= maxVersion
            && maxVersion <= apiKey.latestVersion(),
        "Versions %d to %d of %s are outside its range of %d to %d",
        minVersion,
        maxVersion,
        apiKey,
        apiKey.oldestVersion(),
        apiKey.latestVersion());
    Registration previous =
        registrations.put(
            apiKey, new Registration((short) minVersion, (short) maxVersion, handler));
    checkState(previous == null, "%s already has a handler", apiKey);
  }

  /** Leaves {@code apiKey} out of ApiVersions. */
  public void removeHandler(ApiKeys apiKey) {
    checkState(registrations.remove(apiKey) != null, "%s has no handler", apiKey);
  }

  /** Replaces the registered handler of {@code apiKey} with the result of {@code wrapper}. */
  public void wrapHandler(ApiKeys apiKey, UnaryOperator<ApiHandler> wrapper) {
    Registration previous = requireNonNull(registrations.remove(apiKey));
    registerHandler(
        apiKey, previous.minVersion(), previous.maxVersion(), wrapper.apply(previous.handler()));
  }

  /** Advertises a feature, such as {@code transaction.version}, as supported and finalized. */
  public void registerFeature(String name, int level) {
    featureLevels.put(name, (short) level);
  }

  /** Must be called before the listener is constructed. */
  public void setTopicCreator(AutomaticTopicCreator topicCreator) {
    this.topicCreator = topicCreator;
  }

  /** Must be called before the listener is constructed. */
  public void setTransactionVerifier(TransactionVerifier transactionVerifier) {
    this.transactionVerifier = transactionVerifier;
  }

  /** Must be called before the listener is constructed. Any thread may call {@code allocator}. */
  public void setProducerIdAllocator(Supplier<CompletableFuture<Long>> allocator) {
    producerIdAllocator = allocator;
  }

  public Supplier<CompletableFuture<Long>> getProducerIdAllocator() {
    return requireNonNull(producerIdAllocator);
  }

  public Map<ApiKeys, Registration> getRegistrations() {
    return Collections.unmodifiableMap(registrations);
  }

  public Map<String, Short> getFeatureLevels() {
    return Collections.unmodifiableMap(featureLevels);
  }

  public AutomaticTopicCreator getTopicCreator() {
    return requireNonNull(topicCreator);
  }

  public TransactionVerifier getTransactionVerifier() {
    return requireNonNull(transactionVerifier);
  }

  /** {@code listener} gets each valid ApiVersions request, once its client has been identified. */
  public void setHandshakeListener(Consumer<KafkaRequest> listener) {
    handshakeListener = listener;
  }

  public Consumer<KafkaRequest> getHandshakeListener() {
    return handshakeListener;
  }

  /** {@code recorder} gets each refused login, on any thread. */
  public void setAuditRecorder(Consumer<AuditEvent> recorder) {
    auditRecorder = recorder;
  }

  public Consumer<AuditEvent> getAuditRecorder() {
    return auditRecorder;
  }
}
