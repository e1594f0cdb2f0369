package io.tidelog.broker;

import io.netty.channel.EventLoop;
import io.tidelog.common.Scheduler;
import io.tidelog.common.settings.Settings;
import io.tidelog.log.BrokerLog;
import io.tidelog.log.PeerClient;
import io.tidelog.log.PeerRequest;
import io.tidelog.log.PeerResponse;
import io.tidelog.metadata.model.Broker;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcMethod;
import io.tidelog.rpc.RpcServer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Carries requests between logs. Handoffs and tail reads use separate connections. */
public final class RpcPeerClient implements PeerClient {
  private record LocalLog(int brokerId, Scheduler scheduler, BrokerLog log) {
    CompletableFuture<PeerResponse> handleRequest(PeerRequest request) {
      // An exception in supplyAsync would fail the call instead of halting the process.
      var response = new CompletableFuture<CompletableFuture<PeerResponse>>();
      scheduler.execute(() -> response.complete(log.handlePeerRequest(request)));
      return response.thenCompose(Function.identity());
    }
  }

  private static final RpcMethod<PeerRequest, PeerResponse> METHOD =
      new RpcMethod<>("log.peerRequest", PeerRequest.class, PeerResponse.class);

  /** More than one connection queues before it stops reading requests. */
  private static final long MAX_UNSENT_BYTES = 96 << 20;

  private final EventLoop eventLoop;
  private final RpcClient handoffClient;
  private final RpcClient readClient;
  private volatile @Nullable LocalLog localLog;

  public RpcPeerClient(Settings settings, EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    handoffClient = new RpcClient(eventLoop, settings);
    readClient = new RpcClient(eventLoop, settings);
  }

  /**
   * Passes the requests that {@code server} receives to {@code log}, on its scheduler. A request of
   * {@code brokerId} to itself takes the same path without the network.
   */
  void serveRequests(int brokerId, RpcServer server, Scheduler scheduler, BrokerLog log) {
    var local = new LocalLog(brokerId, scheduler, log);
    localLog = local;
    server.addHandler(
        METHOD,
        request ->
            local
                .handleRequest(request)
                .thenApply(
                    result ->
                        result instanceof PeerResponse.TailBatches
                                && server.getUnsentBodyBytes() > MAX_UNSENT_BYTES
                            ? new PeerResponse.Refused(
                                "The unsent responses exceed maxUnsentBytes=" + MAX_UNSENT_BYTES)
                            : result));
  }

  /** Encodes the request on the event loop, because the caller is the log's thread. */
  @Override
  public CompletableFuture<PeerResponse> sendRequest(
      Broker broker, PeerRequest request, long timeoutMs) {
    LocalLog local = localLog;
    if (local != null && local.brokerId() == broker.brokerId()) {
      return local.handleRequest(request).orTimeout(timeoutMs, TimeUnit.MILLISECONDS);
    }
    RpcClient client = request instanceof PeerRequest.TransferStates ? handoffClient : readClient;
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(
            _ -> client.callMethod(broker.rpcAddress(), METHOD, request, timeoutMs), eventLoop);
  }
}
