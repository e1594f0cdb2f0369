package io.tidelog.broker.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.group.GroupSettings;
import io.tidelog.broker.network.ApiRegistry;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.security.BrokerSecurity;
import io.tidelog.broker.security.SecuritySettings;
import io.tidelog.common.Address;
import io.tidelog.common.ManualScheduler;
import io.tidelog.common.settings.Settings;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.Query;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.state.ClusterState;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;

/** One broker's administrative handlers, whose calls to the controller a test delivers singly. */
final class AdminFixture implements ControllerClient, AutoCloseable {
  final ClusterState state = new ClusterState();
  boolean connectionClosed;

  /** The version of the view of a second broker. */
  long peerVersion = Long.MAX_VALUE;

  LeaderPartition ownedPartition;
  CompletableFuture<Boolean> commit = CompletableFuture.completedFuture(true);
  final ManualScheduler scheduler = new ManualScheduler();
  private final ArrayDeque<Runnable> calls = new ArrayDeque<>();
  private final ApiRegistry registry = new ApiRegistry();
  final LogAccess logAccess;
  private final BrokerSecurity security;
  private ClusterView localView = ClusterView.EMPTY;

  AdminFixture() {
    this("secret");
  }

  AdminFixture(String clusterSecret) {
    var settings =
        new Settings(
            Map.of(
                "node.id",
                "0",
                SecuritySettings.ACL_MODE.key(),
                "on",
                "cluster.secret",
                clusterSecret));
    var log =
        (Log)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Log.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "findPartition" -> ownedPartition;
                      case "requestCommit" -> 1L;
                      case "awaitCommit" -> commit;
                      default -> localView;
                    });
    logAccess = new LogAccess(log, scheduler);
    var controller = new ControllerAccess(0, this, logAccess, scheduler, scheduler);
    AdminApis.registerHandlers(
        registry,
        settings,
        new GroupSettings(settings),
        logAccess,
        controller,
        new TopicCreator(
            settings,
            logAccess,
            controller,
            new SplittableRandom(1),
            _ -> CompletableFuture.completedFuture(null)));
    security = new BrokerSecurity(settings, () -> localView, new PrometheusRegistry());
    security.registerHandlers(registry, controller);
    registerBroker();
    updateLocalView();
  }

  void registerBroker() {
    var address = new Address("127.0.0.1", 1);
    long brokerEpoch =
        applyCommand(
                new BrokerCommand.RegisterBroker(
                    0, new UUID(1, state.getVersion()), "host", address, address, "", 100_000))
            .value();
    long volumeNumber =
        applyCommand(new SupervisorCommand.RequestVolume("host", 1 << 24, false)).value();
    applyCommand(new SupervisorCommand.RecordVolumeId(volumeNumber, "volume-" + volumeNumber));
    applyCommand(
        new SupervisorCommand.UpdateAttachment(
            volumeNumber, "host", Volume.Attachment.ATTACHING, Volume.Attachment.ATTACHED));
    applyCommand(
        new BrokerCommand.OpenWal(
            applyCommand(new SupervisorCommand.AssignWal(0, brokerEpoch, volumeNumber)).value()));
  }

  /** Changes the controller's state, but not the broker's view. */
  @CanIgnoreReturnValue
  CommandResult applyCommand(Command command) {
    CommandResult answer = state.getAdmissionRules().findAnswer(command);
    return answer != null ? answer : state.applyCommand(state.getVersion() + 1, command);
  }

  ClusterView getCurrentView() {
    return ClusterView.EMPTY.applyUpdate(state.getUpdate(0, 0));
  }

  void updateLocalView() {
    localView = getCurrentView();
    logAccess.onViewChanged(localView);
    scheduler.runFor(1);
  }

  /** Completes with the distinct errors of the response. */
  CompletableFuture<Set<Errors>> startRequest(ApiMessage data) {
    return startRequest(data, scheduler.getTimeNs());
  }

  CompletableFuture<Set<Errors>> startRequest(ApiMessage data, long arrivalTimeNs) {
    ApiKeys key = ApiKeys.forId(data.apiKey());
    short version = key.latestVersion();
    AbstractRequest body =
        AbstractRequest.parseRequest(key, version, MessageUtil.toByteBufferAccessor(data, version))
            .request;
    CompletableFuture<Set<Errors>> errors =
        registry
            .getRegistrations()
            .get(key)
            .handler()
            .handleRequest(
                new KafkaRequest(
                    new RequestContext(
                        new RequestHeader(key, version, "test", 0),
                        "connection",
                        InetAddress.getLoopbackAddress(),
                        KafkaPrincipal.ANONYMOUS,
                        ListenerName.normalised("PLAINTEXT"),
                        SecurityProtocol.PLAINTEXT,
                        ClientInformation.EMPTY,
                        false),
                    body,
                    scheduler,
                    null,
                    arrivalTimeNs,
                    () -> connectionClosed))
            .thenApply(
                response ->
                    AbstractResponse.parseResponse(
                        key, MessageUtil.toByteBufferAccessor(response, version), version))
            .exceptionally(failure -> body.getErrorResponse(Errors.maybeUnwrapException(failure)))
            .thenApply(response -> response.errorCounts().keySet());
    scheduler.runFor(1);
    return errors;
  }

  Set<Errors> runRequest(ApiMessage data) {
    CompletableFuture<Set<Errors>> errors = startRequest(data);
    deliverAllCalls();
    return errors.resultNow();
  }

  /** Returns a task that delivers the call again. */
  @CanIgnoreReturnValue
  Runnable deliverNextCall() {
    Runnable call = calls.remove();
    call.run();
    scheduler.runFor(1);
    return call;
  }

  void deliverAllCalls() {
    while (!calls.isEmpty()) {
      deliverNextCall();
    }
    applyCommand(
        new TopicCommand.DeleteTopics(
            state.listDeletingTopics().stream().map(Topic::topicId).toList()));
    updateLocalView();
  }

  @Override
  public CompletableFuture<CommandResult> submitCommand(Command command) {
    var result = new CompletableFuture<CommandResult>();
    calls.add(() -> result.complete(applyCommand(command)));
    return result;
  }

  @Override
  public <R> CompletableFuture<R> runQuery(Query<R> query) {
    return CompletableFuture.supplyAsync(
        () ->
            query instanceof ClusterQuery.ListStaleViews(long version)
                ? query
                    .getResultType()
                    .cast(
                        new ClusterQuery.StaleViews(
                            peerVersion < version ? List.of("broker 1") : List.of()))
                : state.runQuery(query),
        calls::add);
  }

  @Override
  public void close() {
    security.close();
  }
}
