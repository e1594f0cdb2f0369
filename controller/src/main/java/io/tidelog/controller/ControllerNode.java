package io.tidelog.controller;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.cloud.service.RemoteVolumeManager;
import io.tidelog.common.Node;
import io.tidelog.common.ResourceStack;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.backup.BackupStore;
import io.tidelog.controller.backup.BackupWriter;
import io.tidelog.controller.client.BrokerProbes;
import io.tidelog.controller.client.ControllerProtocol;
import io.tidelog.controller.raft.RaftMember;
import io.tidelog.controller.raft.RaftProtocol.MemberStatus;
import io.tidelog.controller.supervisor.BrokerProber;
import io.tidelog.controller.supervisor.Provisioner;
import io.tidelog.controller.supervisor.Supervisor;
import io.tidelog.controller.supervisor.SupervisorMetrics;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcServer;
import io.tidelog.rpc.Transport;
import java.util.function.ToLongFunction;

/** A controller process: a member of the Raft group that supervises the fleet while it leads. */
public final class ControllerNode implements Node {
  private static final long PROBE_TIMEOUT_MS = BrokerProbes.PING_TIMEOUT_MS + 500;

  private final ResourceStack resources = new ResourceStack();
  private final RaftMember member;

  public static ControllerNode startNode(Settings settings, PrometheusRegistry registry) {
    return new ControllerNode(settings, registry);
  }

  private ControllerNode(Settings settings, PrometheusRegistry registry) {
    try {
      EventLoopGroup networkGroup = createGroup("controller-network");
      EventLoopGroup stateGroup = createGroup("controller-state");
      var server = new RpcServer(networkGroup, settings);
      var client = new RpcClient(networkGroup.next(), settings);
      var service =
          new ControllerService(
              stateGroup.next(), createLeadershipFactory(settings, client, registry));
      member =
          new RaftMember(
              settings, networkGroup.next(), server, service, service::onLeaderTermChanged);
      resources.addResource(member::close);
      resources.addResource(server::close);
      resources.addResource(service::close);
      service.startService(member, server);
      server.startListening();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    registerGauge(
        registry,
        "leader",
        "1 while this controller is the leader",
        status -> status.leader() ? 1 : 0);
    registerGauge(registry, "term", "The current Raft term", MemberStatus::term);
    registerGauge(
        registry,
        "applied_index",
        "The index of the last applied Raft entry",
        MemberStatus::appliedIndex);
    registerGauge(
        registry,
        "awaited_peers",
        "The controllers for which the recovery gate waits",
        status -> status.awaitedPeerIds().size());
  }

  /** Returns whether this controller has caught up with a leader, so that another may stop. */
  @Override
  public boolean isReady() {
    return member.getStatus().caughtUp();
  }

  @Override
  public void close() {
    resources.close();
  }

  private EventLoopGroup createGroup(String name) {
    EventLoopGroup group = Transport.createGroup(name, 1);
    resources.addResource(() -> Transport.closeGroup(group));
    return group;
  }

  private ControllerService.LeadershipFactory createLeadershipFactory(
      Settings settings, RpcClient client, PrometheusRegistry registry) {
    var volumes = new RemoteVolumeManager(settings, client);
    var provisioner = Provisioner.fromSettings(settings);
    var metrics = new SupervisorMetrics(registry);
    BrokerProber prober =
        (standby, suspect) ->
            client.callMethod(
                standby.rpcAddress(), ControllerProtocol.PROBE, suspect, PROBE_TIMEOUT_MS);
    int backupIntervalMs = settings.getValue(ControllerSettings.BACKUP_INTERVAL_MS);
    BackupStore backupStore = backupIntervalMs == 0 ? null : createBackupStore(settings);
    Gauge backupTime =
        Gauge.builder()
            .name("tidelog_controller_backup_timestamp_seconds")
            .help("The last time at which this controller led and its backup equalled its state")
            .withoutExemplars()
            .register(registry);
    return (scheduler, state, submit) ->
        new Leadership(
            scheduler,
            state,
            new Supervisor(
                settings, scheduler, state, submit, volumes, prober, provisioner, metrics),
            backupStore == null
                ? null
                : new BackupWriter(
                    scheduler,
                    state,
                    backupStore,
                    backupIntervalMs,
                    timeMs -> backupTime.set(timeMs / 1000.0)));
  }

  private BackupStore createBackupStore(Settings settings) {
    var objects = new S3ObjectStore(settings, "backup", 1);
    resources.addResource(objects::close);
    return new BackupStore(
        objects, task -> Thread.ofPlatform().name("backup-compression").daemon().start(task));
  }

  private void registerGauge(
      PrometheusRegistry registry,
      String name,
      String help,
      ToLongFunction<MemberStatus> getValue) {
    GaugeWithCallback.builder()
        .name("tidelog_controller_" + name)
        .help(help)
        .callback(callback -> callback.call((double) getValue.applyAsLong(member.getStatus())))
        .register(registry);
  }
}
