package io.tidelog.broker.link;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.admin.TopicCreator;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.group.LinkedPositions;
import io.tidelog.broker.link.LinkProtocol.LinkQuery;
import io.tidelog.broker.security.AccessControl;
import io.tidelog.common.settings.Settings;
import io.tidelog.link.LinkCipher;
import io.tidelog.link.ProgressReader;
import io.tidelog.link.control.AdminSourceCluster;
import io.tidelog.link.control.LinkException;
import io.tidelog.link.control.LinkManager;
import io.tidelog.link.control.LinkNames;
import io.tidelog.link.control.LinkRequest;
import io.tidelog.link.control.LinkResponse;
import io.tidelog.link.control.Position;
import io.tidelog.link.control.PositionCopier;
import io.tidelog.link.control.SourceConnections;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.LinkEntries;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Topic;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcServer;
import io.tidelog.rpc.RpcSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Time;

/**
 * A broker's part in the management of links: it answers for its partitions and groups, and runs
 * the {@link LinkManager} while it is the manager. Calls of a source block, so each runs on a
 * virtual thread of its own. Thread-safe.
 */
public final class LinkControl implements LinkedPositions.Refresher, Log.Listener, AutoCloseable {
  private static final long TICK_INTERVAL_MS = 250;
  private static final long VIEW_TIMEOUT_MS = 3000;
  private static final long COMMIT_TIMEOUT_MS = 10_000;

  /** The links that {@code entries} has. */
  private record DecodedLinks(Map<String, byte[]> entries, List<Link> links) {}

  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("link-control").factory());
  private final AtomicBoolean ticking = new AtomicBoolean();
  private final int brokerId;
  private final LogAccess logAccess;
  private final LinkedPositions positions;
  private final SourceConnections connections;
  private final LinkManager manager;
  private volatile DecodedLinks decoded = new DecodedLinks(Map.of(), List.of());

  public LinkControl(
      int brokerId,
      LogAccess logAccess,
      ControllerAccess controller,
      RpcClient rpcClient,
      TopicCreator topicCreator,
      LinkedPositions positions,
      AccessControl access,
      LinkCipher cipher) {
    this.brokerId = brokerId;
    this.logAccess = logAccess;
    this.positions = positions;
    connections =
        new SourceConnections(
            (servers, credentials) -> new AdminSourceCluster(servers, credentials, cipher),
            logAccess::getView,
            this::storePositions,
            Time.SYSTEM);
    manager =
        new LinkManager(
            new BrokerTargetCluster(
                logAccess, controller, rpcClient, topicCreator, access.isEnabled()),
            connections,
            cipher,
            threads,
            Time.SYSTEM);
  }

  public static LinkCipher createCipher(Settings settings) {
    return new LinkCipher(
        settings.getValue(RpcSettings.CLUSTER_SECRET),
        settings.getValue(RpcSettings.PREVIOUS_CLUSTER_SECRET));
  }

  public void addHandlers(
      RpcServer server, ProgressReader progressReader, PrometheusRegistry metrics) {
    server.addHandler(
        LinkProtocol.MANAGE_LINK,
        request -> CompletableFuture.supplyAsync(() -> manageLink(request), threads));
    server.addHandler(
        LinkProtocol.READ_PROGRESS,
        query ->
            awaitView(query.minVersion())
                .thenComposeAsync(_ -> progressReader.readProgress(query.linkName()), threads)
                .thenApplyAsync(LinkProtocol.Progress::new, threads));
    server.addHandler(
        LinkProtocol.LIST_OWN_POSITIONS,
        query ->
            awaitView(query.minVersion()).thenComposeAsync(_ -> listOwnPositions(query), threads));
    server.addHandler(
        LinkProtocol.COPY_POSITIONS,
        copy ->
            awaitView(copy.query().minVersion()).thenApplyAsync(_ -> copyPositions(copy), threads));
    LinkMetrics.registerLinks(this::getLinks, metrics);
    LinkMetrics.registerMetrics(manager::listLastStatuses, metrics);
  }

  @Override
  public void onViewChanged(ClusterView view) {
    if (!ticking.get()
        && !getLinks().isEmpty()
        && !threads.isShutdown()
        && ticking.compareAndSet(false, true)) {
      threads.execute(this::runTicks);
    }
  }

  @Override
  public boolean hasLinks() {
    return getLinks().stream().anyMatch(PositionCopier::copiesPositions);
  }

  @Override
  public CompletableFuture<Void> refreshGroup(String groupId) {
    ClusterView view = logAccess.getView();
    Broker coordinator =
        TopicLookup.findLeader(view, CoordinatorTopic.GROUPS.findPartitionId(view, groupId));
    if (coordinator == null || coordinator.brokerId() != brokerId) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.runAsync(
        () ->
            getLinks().stream()
                .filter(PositionCopier::copiesPositions)
                .forEach(link -> connections.getConnection(link).positions().refreshGroup(groupId)),
        threads);
  }

  @Override
  public CompletableFuture<Void> refreshPositions(String groupId, List<TopicPartition> partitions) {
    return runForEachLink(
        partitions,
        (link, linked) ->
            connections.getConnection(link).positions().refreshPositions(groupId, linked));
  }

  @Override
  public CompletableFuture<Void> checkDeletion(String groupId, List<TopicPartition> partitions) {
    return runForEachLink(
        partitions,
        (link, linked) -> {
          try {
            connections.getConnection(link).positions().checkDeletion(groupId, linked);
          } catch (LinkException e) {
            throw (e.isRetriable() ? Errors.COORDINATOR_LOAD_IN_PROGRESS : Errors.POLICY_VIOLATION)
                .exception(e.getMessage());
          }
        });
  }

  /**
   * Passes each link that copies positions its part of {@code partitions}, unless that is empty.
   */
  private CompletableFuture<Void> runForEachLink(
      List<TopicPartition> partitions, BiConsumer<Link, List<TopicPartition>> action) {
    if (partitions.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.runAsync(
        () -> {
          Map<String, Topic> topics = logAccess.getView().topicsByName();
          for (Link link : getLinks()) {
            List<TopicPartition> linked =
                partitions.stream()
                    .filter(
                        partition -> {
                          Topic topic = topics.get(partition.topic());
                          return topic != null && topic.isLinkedBy(link.name());
                        })
                    .toList();
            if (!linked.isEmpty() && PositionCopier.copiesPositions(link)) {
              action.accept(link, linked);
            }
          }
        },
        threads);
  }

  /**
   * Fails if a link may be about to create the topic. A client that asks for a topic that is new on
   * the source must not take its name.
   */
  public CompletableFuture<Void> checkTopicName(String name) {
    List<Link> links =
        getLinks().stream().filter(link -> LinkNames.mayCreateTopic(link, name)).toList();
    if (links.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.runAsync(
        () -> {
          if (links.stream()
              .anyMatch(link -> connections.getConnection(link).mayCopyTopic(link, name))) {
            throw Errors.LEADER_NOT_AVAILABLE.exception();
          }
        },
        threads);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    connections.close();
  }

  /** Runs from the first link on. */
  private void runTicks() {
    try {
      while (true) {
        List<Link> links = getLinks();
        connections.retainLinks(links);
        manager.runTick(isManager() ? links : List.of());
        Thread.sleep(TICK_INTERVAL_MS);
      }
    } catch (InterruptedException | RejectedExecutionException _) {
      // The broker is stopping.
    }
  }

  private boolean isManager() {
    Broker selected = LinkManager.selectManager(logAccess.getView());
    return selected != null && selected.brokerId() == brokerId;
  }

  private LinkResponse manageLink(LinkRequest request) {
    return isManager()
        ? manager.handleRequest(request)
        : LinkResponse.createFailure(
            LinkException.createRetriable("Broker " + brokerId + " no longer manages the links."));
  }

  private LinkProtocol.GroupProblems copyPositions(LinkProtocol.GroupCopy copy) {
    return new LinkProtocol.GroupProblems(
        getLinks().stream()
            .filter(
                link ->
                    link.name().equals(copy.query().linkName())
                        && PositionCopier.copiesPositions(link))
            .findFirst()
            .map(
                link ->
                    connections
                        .getConnection(link)
                        .positions()
                        .copyGroups(copy.groupIds(), copy.replacesOwnPositions()))
            .orElse(Map.of()));
  }

  /**
   * The answer covers the partitions of the offsets topic whose leader epoch has not changed
   * meanwhile.
   */
  private CompletableFuture<LinkProtocol.OwnPositions> listOwnPositions(LinkQuery query) {
    Map<Integer, Integer> epochs = listCoordinatorEpochs();
    return positions
        .listOwnPositions(query.linkName())
        .thenApply(
            groups -> {
              epochs.entrySet().retainAll(listCoordinatorEpochs().entrySet());
              return new LinkProtocol.OwnPositions(List.copyOf(epochs.keySet()), groups);
            });
  }

  private Map<Integer, Integer> listCoordinatorEpochs() {
    ClusterView view = logAccess.getView();
    Map<Integer, Integer> epochsByIndex = new HashMap<>();
    for (int index = 0; index < CoordinatorTopic.PARTITION_COUNT; index++) {
      long partitionId = TopicLookup.findPartitionId(view, Topic.CONSUMER_OFFSETS, index);
      Partition partition =
          partitionId == TopicLookup.NO_PARTITION ? null : view.findPartition(partitionId);
      if (partition != null && view.getLeaderId(partition) == brokerId) {
        epochsByIndex.put(index, partition.leaderEpoch());
      }
    }
    return epochsByIndex;
  }

  private List<TopicPartition> storePositions(
      String groupId, Map<TopicPartition, Position> copies, boolean replacesOwnPositions) {
    return BrokerTargetCluster.awaitResult(
        positions
            .storePositions(groupId, copies, replacesOwnPositions)
            .orTimeout(COMMIT_TIMEOUT_MS, TimeUnit.MILLISECONDS));
  }

  private CompletableFuture<Void> awaitView(long minVersion) {
    BooleanSupplier isCurrent = () -> logAccess.getView().version() >= minVersion;
    return logAccess
        .waitUntil(isCurrent, VIEW_TIMEOUT_MS)
        .thenRun(
            () -> {
              if (!isCurrent.getAsBoolean()) {
                throw LinkException.createRetriable(
                    "The view of broker " + brokerId + " is out of date.");
              }
            });
  }

  @SuppressWarnings("ReferenceEquality") // An unchanged component of a view keeps its identity.
  private List<Link> getLinks() {
    Map<String, byte[]> entries = logAccess.getView().entries();
    DecodedLinks current = decoded;
    if (current.entries() != entries) {
      current = new DecodedLinks(entries, LinkEntries.listLinks(entries));
      decoded = current;
    }
    return current.links();
  }
}
