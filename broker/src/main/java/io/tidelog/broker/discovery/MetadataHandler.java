package io.tidelog.broker.discovery;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.compatibility.RackOmission;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.forwarding.HomeSelector;
import io.tidelog.broker.limits.HeapShare;
import io.tidelog.broker.network.ApiRegistry;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.EncodingHandler;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.broker.network.ResponseBody;
import io.tidelog.broker.protocol.ClusterNodes;
import io.tidelog.broker.protocol.MalformedRequestException;
import io.tidelog.broker.protocol.WireWriter;
import io.tidelog.broker.security.AccessControl;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Homes;
import io.tidelog.metadata.model.Topic;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Metadata, assembled from cached encodings of its topics. Thread-safe. */
public final class MetadataHandler implements EncodingHandler {
  private static final short FIRST_CLUSTER_ID_VERSION = 2;
  private static final short FIRST_THROTTLE_VERSION = 3;
  private static final short FIRST_CLUSTER_OPERATIONS_VERSION = 8;
  static final short FIRST_FLEXIBLE_VERSION = 9;
  private static final short LAST_CLUSTER_OPERATIONS_VERSION = 10;
  private static final short FIRST_TOPIC_ID_VERSION = 12;
  private static final short FIRST_ERROR_VERSION = 13;
  private static final int OPERATIONS_OMITTED = Integer.MIN_VALUE;
  private static final long CREATION_TIMEOUT_MS = 1000;
  private static final long MAX_CACHE_BYTES = HeapShare.METADATA_CACHE.getBytes();
  private static final long SIZE_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * Further topics of a request are reported as unknown, and are created when the client retries.
   */
  private static final int MAX_CREATIONS_PER_REQUEST = 2000;

  /** A topic's encoding, which responses may share, and its name if the client may describe it. */
  private record TopicEntry(byte[] bytes, @Nullable String authorizedName) {}

  private final Supplier<ClusterView> viewSupplier;
  private final ApiRegistry.AutomaticTopicCreator topicCreator;
  private final AccessControl access;

  private final Map<TopicMetadataCache.Format, TopicMetadataCache> cachesByFormat =
      new ConcurrentHashMap<>();
  private final AtomicLong sizeCheckTimeNs = new AtomicLong(System.nanoTime());
  private final TakeoverWindow takeoverWindow = new TakeoverWindow();
  private final GrowingTopicLists topicLists = new GrowingTopicLists();
  private final TakeoverDelay takeoverDelay;
  private final LeaderProbes leaderProbes;
  private final UnresponsiveBrokerDetector detector;
  private final HomeSelector homeSelector;
  private final MemoryBudget responseMemory;
  private final @Nullable Supplier<Set<Long>> hotPartitionIds;

  /** Only a reader has {@code hotPartitionIds}. The brokers of its view are the readers. */
  public MetadataHandler(
      Supplier<ClusterView> viewSupplier,
      AccessControl access,
      ApiRegistry.AutomaticTopicCreator topicCreator,
      UnresponsiveBrokerDetector detector,
      HomeSelector homeSelector,
      MemoryBudget responseMemory,
      @Nullable Supplier<Set<Long>> hotPartitionIds) {
    this.hotPartitionIds = hotPartitionIds;
    this.homeSelector = homeSelector;
    this.responseMemory = responseMemory;
    this.viewSupplier = viewSupplier;
    this.access = access;
    this.topicCreator = topicCreator;
    this.detector = detector;

    leaderProbes = new LeaderProbes(viewSupplier);
    takeoverDelay = new TakeoverDelay(viewSupplier, takeoverWindow);
  }

  @Override
  public CompletableFuture<ResponseBody> handleRequest(KafkaRequest request, ClientState client) {
    MetadataRequest body = request.getBody(MetadataRequest.class);
    if (!body.isAllTopics()
        && body.version() < FIRST_TOPIC_ID_VERSION
        && body.data().topics().stream()
            .anyMatch(topic -> topic.name() == null || hasTopicId(topic))) {
      throw new MalformedRequestException(
          "Metadata version " + body.version() + " needs topic names, and no topic ids");
    }
    Map<String, CompletableFuture<Errors>> creations = startCreations(request.context(), body);
    Supplier<CompletableFuture<ResponseBody>> encoder =
        () ->
            awaitView(request, body)
                .thenApplyAsync(
                    view -> createResponse(request, body, creations, client, view),
                    request.executor());
    return creations.isEmpty()
        ? encoder.get()
        : CompletableFuture.allOf(creations.values().toArray(CompletableFuture[]::new))
            .thenComposeAsync(_ -> encoder.get(), request.executor());
  }

  /** Completes with the view that the response shows. */
  private CompletableFuture<ClusterView> awaitView(KafkaRequest request, MetadataRequest body) {
    ClientState client = request.client();
    ClusterView view = viewSupplier.get();
    OptionalInt homeId = homeSelector.findHome(view, request);
    // A connection with this trait produced before the upgrade, and may still know several leaders.
    if (homeId.isPresent() && !client.hasTrait(ClientTrait.SKIPS_ANSWERED_BROKERS_IN_RETRY)) {
      // The home holds requests through a takeover, so only its own failure matters. KafkaJS
      // retries
      // for long enough, and would wait for one probe per topic.
      return request.hasTrait(ClientTrait.NEEDS_HOME_ON_EVERY_LISTENER)
          ? CompletableFuture.completedFuture(view)
          : leaderProbes
              .probeBroker(requireNonNull(view.brokers().get(homeId.getAsInt())))
              .thenCompose(_ -> awaitFailureProbes(client));
    }
    return KafkaJsRacks.awaitConcurrentCalls(client, request.context().header, body, topicLists)
        .thenCompose(
            _ ->
                leaderProbes.probeLeaders(
                    client.hasTrait(ClientTrait.REFRESHES_ONCE_AFTER_DISCONNECT)
                            && !body.isAllTopics()
                        ? body.topics()
                        : List.of()))
        .thenCompose(
            _ ->
                client.hasTrait(ClientTrait.RETRIES_WITHOUT_LEADER)
                    ? awaitFailureProbes(client)
                    : takeoverDelay.awaitLeaders());
  }

  /**
   * Completes with a view that may lack leaders. Java and librdkafka retry a partition without a
   * leader, and need the response before the takeover has ended to leave a frozen broker.
   */
  private CompletableFuture<ClusterView> awaitFailureProbes(ClientState client) {
    ClusterView view = viewSupplier.get();
    CompletableFuture<Void> probes = detector.awaitProbes(view);
    return client.hasTrait(ClientTrait.REBOOTSTRAPS) && !probes.isDone()
        ? probes.thenCompose(_ -> awaitFailureProbes(client))
        : CompletableFuture.completedFuture(view);
  }

  /** Releases the cached buffers. */
  public void releaseCaches() {
    cachesByFormat.values().forEach(TopicMetadataCache::clearCache);
  }

  private Map<String, CompletableFuture<Errors>> startCreations(
      RequestContext context, MetadataRequest body) {
    if (body.isAllTopics()
        || !body.allowAutoTopicCreation()
        || !topicCreator.enabled().getAsBoolean()) {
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
                    access.isAllowed(context, AclOperation.DESCRIBE, ResourceType.TOPIC, name)
                            && access.authorizeTopicCreation(context, name)
                        ? topicCreator
                            .createTopic()
                            .apply(name)
                            .exceptionally(_ -> Errors.NONE)
                            .completeOnTimeout(
                                Errors.NONE, CREATION_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                        : CompletableFuture.completedFuture(Errors.TOPIC_AUTHORIZATION_FAILED)));
  }

  private ResponseBody createResponse(
      KafkaRequest request,
      MetadataRequest body,
      Map<String, CompletableFuture<Errors>> creations,
      ClientState client,
      ClusterView view) {
    RequestContext context = request.context();
    short version = body.version();
    int homeId = homeSelector.findHome(view, request).orElse(Broker.NO_BROKER);
    var format =
        new TopicMetadataCache.Format(
            version,
            client.hasTrait(ClientTrait.REBOOTSTRAPS)
                && takeoverWindow.isOpen(view, System.nanoTime()),
            EpochOmission.omitsEpochs(client, context.header),
            homeId,
            homeId != Broker.NO_BROKER
                && (request.hasTrait(ClientTrait.NEEDS_HOME_ON_EVERY_LISTENER)
                    || takeoverWindow.isOpen(view, System.nanoTime())),
            hotPartitionIds != null
                ? selectLane(request, view, homeId)
                : TopicMetadataCache.NO_LANE);
    TopicMetadataCache cache = cachesByFormat.computeIfAbsent(format, TopicMetadataCache::new);
    TopicMetadataCache.Snapshot snapshot =
        cache.takeSnapshot(view, hotPartitionIds == null ? Set.of() : hotPartitionIds.get());
    limitCacheSize(format);
    List<Broker> brokers =
        homeId != Broker.NO_BROKER
                && hotPartitionIds == null
                && request.hasTrait(ClientTrait.NEEDS_HOME_ON_EVERY_LISTENER)
            ? StableBrokerListing.selectBrokers(ClusterNodes.listBrokers(view), view, body, homeId)
            : ClusterNodes.listBrokers(view);
    if (brokers.isEmpty()) {
      // librdkafka never recovers from a response without brokers, but retries after a disconnect.
      throw new MalformedRequestException("Metadata is unavailable until a broker is registered");
    }
    KafkaJsRacks.NodeFormat nodeFormat =
        RackOmission.omitsRacks(client.getProfile(), view, context.header, body)
            ? new KafkaJsRacks.NodeFormat(host -> host, _ -> null)
            : KafkaJsRacks.selectFormat(client, context, body, view);
    List<Broker> frozenBrokers =
        FrozenBrokerListing.listBrokers(client, context.header, body, view, detector);
    boolean rebootstrap =
        version >= FIRST_ERROR_VERSION
            && client.consumeRebootstrapRequest()
            && !body.isAllTopics()
            && detector.affectsProducersOf(body.topics());
    client.recordMetadataResponse();
    Supplier<Stream<TopicEntry>> topics;
    if (body.isAllTopics()) {
      topics = encodeVisibleTopics(context, body, view, cache, snapshot);
    } else {
      topics =
          body.data().topics().stream()
                  .map(topic -> hasTopicId(topic) ? topic.setName(null) : topic)
                  .distinct()
                  .map(topic -> encodeTopic(context, topic, view, cache, snapshot, creations))
                  .toList()
              ::stream;
    }
    long sizeBytes =
        topics == null
            ? cache.getAllTopicsSizeBytes()
            : topics.get().mapToLong(topic -> topic.bytes().length).sum();
    return new ResponseBody(
        sizeBytes,
        topics == null ? 0 : sizeBytes,
        throttleTimeMs ->
            Unpooled.wrappedBuffer(
                encodePrefix(
                    view,
                    brokers,
                    frozenBrokers,
                    nodeFormat,
                    version,
                    client.getListenerName(),
                    throttleTimeMs),
                topics == null
                    ? cache.getAllTopics(snapshot, responseMemory)
                    : cache.encodeArray(
                        topics.get().map(topic -> addOperations(context, body, topic)).toList()),
                encodeSuffix(context, body, rebootstrap)));
  }

  /** The clients of one home need only one encoding. */
  private static int selectLane(KafkaRequest request, ClusterView view, int homeId) {
    return homeId != Broker.NO_BROKER
        ? 0
        : Homes.computeSlot(
                request.client().getAddress().getAddress(), request.context().clientId())
            % view.brokers().size();
  }

  /** Clears the caches of the other formats if all caches together exceed their limit. */
  private void limitCacheSize(TopicMetadataCache.Format currentFormat) {
    long nowNs = System.nanoTime();
    long lastCheckNs = sizeCheckTimeNs.get();
    if (nowNs - lastCheckNs > SIZE_CHECK_INTERVAL_NS
        && sizeCheckTimeNs.compareAndSet(lastCheckNs, nowNs)
        && cachesByFormat.values().stream().mapToLong(TopicMetadataCache::getSizeBytes).sum()
            > MAX_CACHE_BYTES) {
      cachesByFormat.forEach(
          (format, cache) -> {
            if (!format.equals(currentFormat)) {
              cache.clearCache();
            }
          });
    }
  }

  private static ByteBuf encodePrefix(
      ClusterView view,
      List<Broker> brokers,
      List<Broker> frozenBrokers,
      KafkaJsRacks.NodeFormat nodeFormat,
      short version,
      String listenerName,
      int throttleTimeMs) {
    var writer = new WireWriter();
    writer.wrapBuffer(ByteBufAllocator.DEFAULT.directBuffer(), version >= FIRST_FLEXIBLE_VERSION);
    if (version >= FIRST_THROTTLE_VERSION) {
      writer.getBuffer().writeInt(throttleTimeMs);
    }
    ClusterNodes.writeNodes(
        writer,
        Stream.concat(brokers.stream(), frozenBrokers.stream()).toList(),
        listenerName,
        (broker, host) ->
            frozenBrokers.contains(broker)
                ? KafkaJsRacks.randomizeHost(host)
                : nodeFormat.formatHost().apply(host),
        version > 0 ? nodeFormat.getRack() : null);
    if (version >= FIRST_CLUSTER_ID_VERSION) {
      writer.writeString(view.clusterId());
    }
    if (version > 0) {
      writer.getBuffer().writeInt(ClusterNodes.getControllerId(brokers));
    }
    return writer.getBuffer();
  }

  /**
   * Returns null if the shared array of all topics is the answer. A response that waits for memory
   * retains the result, which has one bit for each topic.
   */
  private @Nullable Supplier<Stream<TopicEntry>> encodeVisibleTopics(
      RequestContext context,
      MetadataRequest body,
      ClusterView view,
      TopicMetadataCache cache,
      TopicMetadataCache.Snapshot snapshot) {
    Collection<Topic> allTopics = view.topicsByName().values();
    var visibleIndexes = new BitSet(allTopics.size());
    int index = 0;
    for (Topic topic : allTopics) {
      visibleIndexes.set(
          index++,
          access.isAllowed(context, AclOperation.DESCRIBE, ResourceType.TOPIC, topic.name()));
    }
    if (visibleIndexes.cardinality() == allTopics.size()
        && !body.data().includeTopicAuthorizedOperations()) {
      return null;
    }
    return () ->
        visibleIndexes.stream()
            .mapToObj(List.copyOf(allTopics)::get)
            .map(topic -> new TopicEntry(cache.getTopic(snapshot, topic), topic.name()));
  }

  private TopicEntry encodeTopic(
      RequestContext context,
      MetadataRequestTopic requested,
      ClusterView view,
      TopicMetadataCache cache,
      TopicMetadataCache.Snapshot snapshot,
      Map<String, CompletableFuture<Errors>> creations) {
    if (hasTopicId(requested) || requested.name() == null) {
      Uuid topicId = requested.topicId();
      Topic topic = view.topicsById().get(TopicLookup.fromKafkaId(topicId));
      if (topic == null) {
        return new TopicEntry(cache.encodeError(null, topicId, Errors.UNKNOWN_TOPIC_ID), null);
      }
      return access.authorizeOperation(
              context, AclOperation.DESCRIBE, ResourceType.TOPIC, topic.name())
          ? new TopicEntry(cache.getTopic(snapshot, topic), topic.name())
          : new TopicEntry(
              cache.encodeError(null, topicId, Errors.TOPIC_AUTHORIZATION_FAILED), null);
    }
    String name = requested.name();
    if (!access.authorizeOperation(context, AclOperation.DESCRIBE, ResourceType.TOPIC, name)) {
      return new TopicEntry(
          cache.encodeError(name, Uuid.ZERO_UUID, Errors.TOPIC_AUTHORIZATION_FAILED), null);
    }
    Topic topic = view.topicsByName().get(name);
    return new TopicEntry(
        topic != null
            ? cache.getTopic(snapshot, topic)
            : cache.encodeError(name, Uuid.ZERO_UUID, getAbsenceError(name, creations.get(name))),
        name);
  }

  /**
   * Sets the authorized operations, which are the last field of a topic, if the request asks for
   * them.
   */
  private byte[] addOperations(RequestContext context, MetadataRequest body, TopicEntry entry) {
    byte[] topic = entry.bytes();
    String name = entry.authorizedName();
    if (name == null || !body.data().includeTopicAuthorizedOperations()) {
      return topic;
    }
    int taggedFieldBytes = body.version() >= FIRST_FLEXIBLE_VERSION ? 1 : 0;
    return ByteBuffer.wrap(topic.clone())
        .putInt(
            topic.length - taggedFieldBytes - Integer.BYTES,
            access.getAllowedOperations(context, ResourceType.TOPIC, name))
        .array();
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

  private ByteBuf encodeSuffix(RequestContext context, MetadataRequest body, boolean rebootstrap) {
    short version = body.version();
    var writer = new WireWriter();
    writer.wrapBuffer(ByteBufAllocator.DEFAULT.directBuffer(), version >= FIRST_FLEXIBLE_VERSION);
    if (version >= FIRST_CLUSTER_OPERATIONS_VERSION && version <= LAST_CLUSTER_OPERATIONS_VERSION) {
      writer
          .getBuffer()
          .writeInt(
              body.data().includeClusterAuthorizedOperations()
                  ? access.getAllowedClusterOperations(context)
                  : OPERATIONS_OMITTED);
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
