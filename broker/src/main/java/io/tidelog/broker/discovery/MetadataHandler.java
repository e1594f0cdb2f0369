package io.tidelog.broker.discovery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.EncodingHandler;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.protocol.ClusterNodes;
import io.tidelog.broker.protocol.MalformedRequestException;
import io.tidelog.broker.protocol.WireWriter;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.jspecify.annotations.Nullable;

/** Metadata, assembled from cached encodings of its topics. Confined to the handler thread. */
public final class MetadataHandler implements EncodingHandler {
  private static final short FIRST_CLUSTER_ID_VERSION = 2;
  private static final short FIRST_THROTTLE_VERSION = 3;
  private static final short FIRST_CLUSTER_OPERATIONS_VERSION = 8;
  private static final short FIRST_FLEXIBLE_VERSION = 9;
  private static final short LAST_CLUSTER_OPERATIONS_VERSION = 10;
  private static final short FIRST_TOPIC_ID_VERSION = 12;
  private static final short FIRST_ERROR_VERSION = 13;
  private static final int OPERATIONS_OMITTED = Integer.MIN_VALUE;
  private static final long CREATION_TIMEOUT_MS = 1000;

  /**
   * Further topics of a request are reported as unknown, and are created when the client retries.
   */
  private static final int MAX_CREATIONS_PER_REQUEST = 2000;

  private final Supplier<ClusterView> viewSupplier;
  private final @Nullable Function<String, CompletableFuture<Errors>> topicCreator;
  private final Executor handlerThread;
  private final Map<Short, TopicMetadataCache> cachesByVersion = new HashMap<>();

  public MetadataHandler(
      Supplier<ClusterView> viewSupplier,
      @Nullable Function<String, CompletableFuture<Errors>> topicCreator,
      Executor handlerThread) {
    this.viewSupplier = viewSupplier;
    this.topicCreator = topicCreator;
    this.handlerThread = handlerThread;
  }

  @Override
  public CompletableFuture<ByteBuf> handle(KafkaRequest request, ClientState client) {
    MetadataRequest body = request.getBody(MetadataRequest.class);
    if (!body.isAllTopics()
        && body.version() < FIRST_TOPIC_ID_VERSION
        && body.data().topics().stream()
            .anyMatch(topic -> topic.name() == null || hasTopicId(topic))) {
      throw new MalformedRequestException(
          "Metadata version " + body.version() + " needs topic names, and no topic ids");
    }
    Map<String, CompletableFuture<Errors>> creations = startCreations(body);
    Supplier<ByteBuf> encoder =
        () ->
            encodeResponse(
                body,
                creations,
                body.version() >= FIRST_ERROR_VERSION && client.takeRebootstrapNotice());
    return creations.isEmpty()
        ? CompletableFuture.completedFuture(encoder.get())
        : CompletableFuture.allOf(creations.values().toArray(CompletableFuture[]::new))
            .thenApplyAsync(_ -> encoder.get(), handlerThread);
  }

  /** Releases the cached buffers. */
  public void close() {
    cachesByVersion.values().forEach(TopicMetadataCache::releaseAllTopics);
  }

  private Map<String, CompletableFuture<Errors>> startCreations(MetadataRequest body) {
    var creator = topicCreator;
    if (creator == null || body.isAllTopics() || !body.allowAutoTopicCreation()) {
      return Map.of();
    }
    Map<String, Topic> knownTopics = viewSupplier.get().topicsByName();
    return body.data().topics().stream()
        .filter(topic -> !hasTopicId(topic))
        .map(MetadataRequestTopic::name)
        .filter(
            name ->
                name != null
                    && !knownTopics.containsKey(name)
                    && org.apache.kafka.common.internals.Topic.isValid(name))
        .distinct()
        .limit(MAX_CREATIONS_PER_REQUEST)
        .collect(
            Collectors.toMap(
                Function.identity(),
                name ->
                    creator
                        .apply(name)
                        .exceptionally(_ -> Errors.NONE)
                        .completeOnTimeout(
                            Errors.NONE, CREATION_TIMEOUT_MS, TimeUnit.MILLISECONDS)));
  }

  private ByteBuf encodeResponse(
      MetadataRequest body, Map<String, CompletableFuture<Errors>> creations, boolean rebootstrap) {
    ClusterView view = viewSupplier.get();
    short version = body.version();
    TopicMetadataCache cache = cachesByVersion.computeIfAbsent(version, TopicMetadataCache::new);
    cache.setView(view);
    List<Broker> brokers = ClusterNodes.listBrokers(view);
    if (brokers.isEmpty()) {
      // librdkafka never recovers from a response without brokers, but retries after a disconnect.
      throw new MalformedRequestException("Metadata is unavailable until a broker is registered");
    }
    var writer = new WireWriter();
    writer.wrap(ByteBufAllocator.DEFAULT.directBuffer(), version >= FIRST_FLEXIBLE_VERSION);
    ByteBuf prefix = writer.getBuffer();
    if (version >= FIRST_THROTTLE_VERSION) {
      prefix.writeInt(0);
    }
    ClusterNodes.writeNodes(writer, brokers, version > 0);
    if (version >= FIRST_CLUSTER_ID_VERSION) {
      writer.writeString(view.clusterId());
    }
    if (version > 0) {
      prefix.writeInt(ClusterNodes.getControllerId(brokers));
    }
    if (body.isAllTopics()) {
      writer.writeLength(view.topicsByNumber().size());
      return Unpooled.wrappedBuffer(
          prefix, cache.getAllTopics(), encodeSuffix(version, rebootstrap));
    }
    List<byte[]> topics =
        body.data().topics().stream()
            .distinct()
            .map(topic -> encodeTopic(topic, view, cache, creations))
            .distinct()
            .toList();
    writer.writeLength(topics.size());
    prefix.ensureWritable(topics.stream().mapToInt(bytes -> bytes.length).sum());
    topics.forEach(prefix::writeBytes);
    return Unpooled.wrappedBuffer(prefix, encodeSuffix(version, rebootstrap));
  }

  private static byte[] encodeTopic(
      MetadataRequestTopic requested,
      ClusterView view,
      TopicMetadataCache cache,
      Map<String, CompletableFuture<Errors>> creations) {
    if (hasTopicId(requested) || requested.name() == null) {
      Uuid topicId = requested.topicId();
      Topic topic =
          view.topicsById()
              .get(new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits()));
      return topic != null
          ? cache.getTopic(topic.topicNumber())
          : cache.encodeError(null, topicId, Errors.UNKNOWN_TOPIC_ID);
    }
    String name = requested.name();
    Topic topic = view.topicsByName().get(name);
    return topic != null
        ? cache.getTopic(topic.topicNumber())
        : cache.encodeError(name, Uuid.ZERO_UUID, getAbsenceError(name, creations.get(name)));
  }

  private static Errors getAbsenceError(String name, @Nullable CompletableFuture<Errors> creation) {
    if (creation == null) {
      return org.apache.kafka.common.internals.Topic.isValid(name)
          ? Errors.UNKNOWN_TOPIC_OR_PARTITION
          : Errors.INVALID_TOPIC_EXCEPTION;
    }
    Errors error = creation.join();
    return error == Errors.NONE || error == Errors.TOPIC_ALREADY_EXISTS
        ? Errors.LEADER_NOT_AVAILABLE
        : error;
  }

  private static ByteBuf encodeSuffix(short version, boolean rebootstrap) {
    var writer = new WireWriter();
    writer.wrap(ByteBufAllocator.DEFAULT.directBuffer(), version >= FIRST_FLEXIBLE_VERSION);
    if (version >= FIRST_CLUSTER_OPERATIONS_VERSION && version <= LAST_CLUSTER_OPERATIONS_VERSION) {
      writer.getBuffer().writeInt(OPERATIONS_OMITTED);
    }
    if (version >= FIRST_ERROR_VERSION) {
      writer
          .getBuffer()
          .writeShort((rebootstrap ? Errors.REBOOTSTRAP_REQUIRED : Errors.NONE).code());
    }
    writer.writeTaggedFieldCount(0);
    return writer.getBuffer();
  }

  private static boolean hasTopicId(MetadataRequestTopic topic) {
    return !Uuid.ZERO_UUID.equals(topic.topicId());
  }
}
