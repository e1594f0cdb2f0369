package io.tidelog.link.source;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCounted;
import io.tidelog.common.Scheduler;
import io.tidelog.link.LinkCipher;
import io.tidelog.metadata.model.LinkCredentials;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link SourceClient} that runs Kafka's {@link NetworkClient} on a thread of its own. */
public final class KafkaSourceClient implements SourceClient {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSourceClient.class);
  private static final int CONNECT_TIMEOUT_MS = 5000;
  private static final long MAX_POLL_MS = 1000;

  /** Nothing wakes the selector for free memory, or for the end of a connection's backoff. */
  private static final long WAITING_POLL_MS = 5;

  private static final long MAX_IDLE_MS = TimeUnit.MINUTES.toMillis(5);

  /** Kafka's client has one connection for each id. */
  private static final class EndpointNode extends Node {
    EndpointNode(Endpoint endpoint) {
      super(
          0,
          endpoint.address().host(),
          endpoint.address().port(),
          /* rack= */ null,
          /* isFenced= */ false,
          endpoint.address() + "/" + endpoint.purpose());
    }
  }

  private record Call(
      Node node,
      AbstractRequest.Builder<?> request,
      int timeoutMs,
      long deadlineNs,
      Consumer<Response> onResponse,
      Consumer<Failure> onFailure) {}

  private final String clientId;
  private final ResponseMemory memory;
  private final ResponseMemory.Pool pool;
  private final CompletableFuture<String> failure = new CompletableFuture<>();
  private final PolledScheduler scheduler = new PolledScheduler(this::wakeUp);
  private final ArrayDeque<Call> unsentCalls = new ArrayDeque<>();
  private final Map<String, Call> sentCallsByNodeId = new HashMap<>();
  private volatile @Nullable Selector selector;
  private volatile boolean closed;

  private KafkaSourceClient(String clientId, ResponseMemory memory) {
    this.clientId = clientId;
    this.memory = memory;
    pool = memory.new Pool();
  }

  public static SourceClient.Factory createFactory(ResponseMemory memory, LinkCipher cipher) {
    return (linkName, credentials) -> {
      var client = new KafkaSourceClient("tidelog-link-" + linkName, memory);
      Thread.ofPlatform()
          .name("link-client")
          .daemon()
          .start(() -> client.runLoop(credentials, cipher));
      return client;
    };
  }

  @Override
  public Scheduler getScheduler() {
    return scheduler;
  }

  @Override
  public void sendRequest(
      Endpoint endpoint,
      AbstractRequest.Builder<?> request,
      int timeoutMs,
      Consumer<Response> onResponse,
      Consumer<Failure> onFailure) {
    long deadlineNs = scheduler.getTimeNs() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    unsentCalls.add(
        new Call(
            new EndpointNode(endpoint), request, timeoutMs, deadlineNs, onResponse, onFailure));
  }

  @Override
  public boolean hasResponseMemory() {
    return !memory.isExhausted();
  }

  @Override
  public CompletableFuture<String> getFailure() {
    return failure;
  }

  @Override
  public void close() {
    closed = true;
    wakeUp();
  }

  private void wakeUp() {
    Selector current = selector;
    if (current != null) {
      current.wakeup();
    }
  }

  private void runLoop(LinkCredentials credentials, LinkCipher cipher) {
    var logContext = new LogContext("[" + clientId + "] ");
    try (var metrics = new Metrics();
        NetworkClient network =
            openNetwork(cipher.decryptCredentials(credentials), metrics, logContext)) {
      while (!closed) {
        long delayMs = Math.min(MAX_POLL_MS, scheduler.runDueTasks());
        sendCalls(network);
        boolean waiting = !unsentCalls.isEmpty() || memory.isExhausted();
        long timeoutMs = waiting ? Math.min(delayMs, WAITING_POLL_MS) : delayMs;
        handleResponses(
            network.poll(scheduler.hasTasks() ? 0 : timeoutMs, Time.SYSTEM.milliseconds()));
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      // A response that cannot be parsed leaves Kafka's client in an undefined state.
      LOG.warn("The client {} has failed", clientId, e);
      pool.releaseAll();
      failure.complete("The client of the source has failed: " + e);
    } finally {
      scheduler.dropTasks();
      pool.releaseAll();
    }
  }

  private NetworkClient openNetwork(
      LinkCredentials credentials, Metrics metrics, LogContext logContext) {
    var opened =
        new Selector(
            // The pool limits the size.
            NetworkReceive.UNLIMITED,
            MAX_IDLE_MS,
            metrics,
            Time.SYSTEM,
            "link",
            Map.of(),
            /* metricsPerConnection= */ false,
            /* recordTimePerConnection= */ false,
            SourceChannels.createBuilder(credentials, logContext),
            pool,
            logContext);
    selector = opened;
    return new NetworkClient(
        opened,
        new ManualMetadataUpdater(),
        clientId,
        /* maxInFlightRequestsPerConnection= */ 1,
        /* reconnectBackoffMs= */ 50,
        /* reconnectBackoffMax= */ 1000,
        Selectable.USE_DEFAULT_BUFFER_SIZE,
        Selectable.USE_DEFAULT_BUFFER_SIZE,
        /* defaultRequestTimeoutMs= */ CONNECT_TIMEOUT_MS,
        CONNECT_TIMEOUT_MS,
        CONNECT_TIMEOUT_MS,
        Time.SYSTEM,
        /* discoverBrokerVersions= */ true,
        new ApiVersions(),
        logContext,
        MetadataRecoveryStrategy.NONE,
        BootstrapConfiguration.DISABLED,
        /* metadataClusterCheckEnable= */ false);
  }

  private void sendCalls(NetworkClient network) {
    long nowMs = Time.SYSTEM.milliseconds();
    for (int count = unsentCalls.size(); count > 0; count--) {
      Call call = unsentCalls.removeFirst();
      String nodeId = call.node().idString();
      // After a failure, the next call of ready would connect again.
      AuthenticationException refusal = network.authenticationException(call.node());
      if (network.ready(call.node(), nowMs)) {
        sentCallsByNodeId.put(nodeId, call);
        network.send(
            network.newClientRequest(nodeId, call.request(), nowMs, true, call.timeoutMs(), null),
            nowMs);
      } else if (network.connectionFailed(call.node())
          || scheduler.getTimeNs() - call.deadlineNs() >= 0) {
        var result =
            new Failure(
                refusal == null
                    ? "Cannot connect to " + formatAddress(call)
                    : "Cannot authenticate to " + formatAddress(call) + ": " + refusal.getMessage(),
                false);
        scheduler.execute(() -> call.onFailure().accept(result));
      } else {
        unsentCalls.add(call);
      }
    }
  }

  private void handleResponses(List<ClientResponse> responses) {
    boolean hasRefusedSize = pool.takeSizeRefusal();
    if (responses.isEmpty() && requireNonNull(selector).completedReceives().isEmpty()) {
      return;
    }
    Map<String, ReferenceCounted> memoryByNodeId = new HashMap<>();
    for (NetworkReceive receive : requireNonNull(selector).completedReceives()) {
      memoryByNodeId.put(receive.source(), pool.takeAllocation(receive.payload()));
    }
    try {
      for (ClientResponse response : responses) {
        Call call = requireNonNull(sentCallsByNodeId.remove(response.destination()));
        if (response.hasResponse()) {
          ReferenceCounted bytes =
              memoryByNodeId.getOrDefault(response.destination(), Unpooled.EMPTY_BUFFER);
          call.onResponse()
              .accept(
                  new Response(
                      response.responseBody(), response.requestHeader().apiVersion(), bytes));
        } else {
          call.onFailure().accept(describeFailure(call, response, hasRefusedSize));
        }
      }
    } finally {
      memoryByNodeId.values().forEach(ReferenceCounted::release);
    }
  }

  private static Failure describeFailure(
      Call call, ClientResponse response, boolean hasRefusedSize) {
    if (response.versionMismatch() != null) {
      return new Failure(
          formatAddress(call) + " is too old: " + response.versionMismatch().getMessage(), false);
    }
    if (hasRefusedSize && !response.wasTimedOut()) {
      return new Failure(
          "The response of %s exceeds %d bytes"
              .formatted(formatAddress(call), SourceChannels.MAX_RESPONSE_BYTES),
          /* wasSent= */ true,
          /* wasOversized= */ true);
    }
    return new Failure(
        response.wasTimedOut()
            ? formatAddress(call) + " did not answer within " + call.timeoutMs() + " ms"
            : "The connection to " + formatAddress(call) + " has closed",
        true);
  }

  private static String formatAddress(Call call) {
    return call.node().host() + ":" + call.node().port();
  }
}
