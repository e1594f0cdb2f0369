package io.tidelog.controller.raft;

import static io.tidelog.controller.client.ControllerProtocol.NOT_LEADER;

import io.netty.channel.EventLoop;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerProtocol;
import io.tidelog.controller.raft.RaftProtocol.MemberStatus;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.rpc.EventLoopScheduler;
import io.tidelog.rpc.RpcServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * This controller's member of the Raft group. Thread-safe. Ratis runs on its own threads; calls
 * into it that may block go through two executors, so the event loop never waits for the disk.
 */
public final class RaftMember implements AutoCloseable {

  private final Peers peers;
  private final RecoveryGate gate;
  private final RaftStateMachine stateMachine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final RaftMonitor monitor;
  private final ClientId clientId = ClientId.randomId();
  private final ExecutorService peerExecutor = createExecutor("raft-peer-requests");
  private final ExecutorService commandExecutor = createExecutor("raft-commands");

  /**
   * Loads the log and adds the Raft handlers to {@code rpcServer}.
   *
   * @param leaderTermListener runs after each change of {@link #getLeaderTerm}, on {@code
   *     eventLoop}
   */
  public RaftMember(
      Settings settings,
      EventLoop eventLoop,
      RpcServer rpcServer,
      ReplicatedState state,
      Runnable leaderTermListener) {
    peers = Peers.fromSettings(settings, eventLoop);
    gate = new RecoveryGate(peers.getRemoteIds());
    Path dataDirectory = Path.of(settings.getValue(NodeSettings.DATA_DIRECTORY)).toAbsolutePath();
    var storageSync = new StorageSync(RaftConfiguration.getLogDirectory(dataDirectory));
    monitor =
        new RaftMonitor(
            new EventLoopScheduler(eventLoop, new Object()), peers, gate, leaderTermListener);
    stateMachine = new RaftStateMachine(state, dataDirectory, storageSync, monitor::requestCheck);
    try {
      Files.createDirectories(dataDirectory);
      RaftDirectory.repairMetadata(dataDirectory);
      server = createServer(settings, dataDirectory, storageSync);
      division = startServer();
    } catch (IOException | CompletionException e) {
      throw new ConfigurationException(
          "Cannot load data.directory=%s: %s".formatted(dataDirectory, e.getMessage()));
    }
    new RaftEndpoints(division, gate, storageSync, peerExecutor).addHandlers(rpcServer);
    rpcServer.addHandler(
        RaftProtocol.DESCRIBE_MEMBER,
        override -> {
          if (override) {
            monitor.overrideGate();
          }
          return CompletableFuture.completedFuture(getStatus());
        });
    monitor.startMonitoring(division, stateMachine);
  }

  private static ExecutorService createExecutor(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
  }

  private RaftServer createServer(Settings settings, Path dataDirectory, StorageSync storageSync)
      throws IOException {
    var parameters = new Parameters();
    parameters.put(
        RaftRpcType.TRANSPORT_PARAMETER,
        new RaftTransport(peers, gate, storageSync),
        RaftTransport.class);
    List<RaftPeer> members =
        peers.getMemberIds().stream()
            .map(id -> RaftPeer.newBuilder().setId(Peers.toRaftPeerId(id)).build())
            .toList();
    return RaftServer.newBuilder()
        .setServerId(Peers.toRaftPeerId(peers.localId()))
        .setGroup(RaftGroup.valueOf(RaftConfiguration.GROUP_ID, members))
        .setOption(RaftStorage.StartupOption.RECOVER)
        .setProperties(RaftConfiguration.createProperties(dataDirectory, settings))
        .setParameters(parameters)
        .setStateMachine(stateMachine)
        .build();
  }

  private RaftServer.Division startServer() throws IOException {
    try {
      server.start();
      RaftServer.Division started = server.getDivision(RaftConfiguration.GROUP_ID);
      int storedCount = started.getRaftConf().getAllPeers().size();
      if (storedCount != peers.addresses().size()) {
        throw new IOException(
            "it belongs to a quorum of %d controllers, but controller.addresses has %d"
                .formatted(storedCount, peers.addresses().size()));
      }
      return started;
    } catch (IOException | CompletionException e) {
      server.close();
      throw e;
    }
  }

  /** Returns the term in which this member leads and has applied all earlier terms, if any. */
  public long getLeaderTerm() {
    return monitor.getLeaderTerm();
  }

  public MemberStatus getStatus() {
    DivisionInfo info = division.getInfo();
    var applied = LogPosition.of(stateMachine.getLastAppliedTermIndex());
    long term = info.getCurrentTerm();
    boolean caughtUp =
        info.getLeaderId() != null && applied.term() == term && gate.reachesFloor(applied);
    return new MemberStatus(
        peers.localId(),
        getLeaderTerm() != NOT_LEADER,
        term,
        applied.index(),
        gate.getAwaitedPeerIds(),
        caughtUp);
  }

  /** Commits and applies a command. After a failure it may or may not have been applied. */
  public CompletableFuture<CommandResult> submitCommand(Command command) {
    ByteString entry = LogEntryCodec.encodeCommand(command);
    if (entry.size() > ControllerProtocol.MAX_COMMAND_SIZE_BYTES) {
      String message =
          "A %s of sizeBytes=%d exceeds the limit of %d"
              .formatted(
                  command.getClass().getSimpleName(),
                  entry.size(),
                  ControllerProtocol.MAX_COMMAND_SIZE_BYTES);
      return CompletableFuture.completedFuture(
          new CommandResult(CommandResult.Status.INVALID, message, 0, 0, List.of()));
    }
    return CompletableFuture.completedFuture(entry)
        .thenComposeAsync(this::appendEntry, commandExecutor)
        .thenApply(RaftMember::getResult);
  }

  private CompletableFuture<RaftClientReply> appendEntry(ByteString entry) {
    try {
      return server.submitClientRequestAsync(
          RaftClientRequest.newBuilder()
              .setClientId(clientId)
              .setServerId(server.getId())
              .setGroupId(RaftConfiguration.GROUP_ID)
              .setCallId(CallId.getAndIncrement())
              .setMessage(Message.valueOf(entry))
              .setType(RaftClientRequest.writeRequestType())
              .build());
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static CommandResult getResult(RaftClientReply reply) {
    if (reply.getMessage() instanceof RaftStateMachine.ResultMessage(CommandResult result)) {
      return result;
    }
    throw new CompletionException(reply.getException());
  }

  /**
   * Completes if this member had the latest leader term when this method was called, and fails
   * otherwise. Only leaders reveal state, so the local state then has everything that any client
   * has seen. Ratis's own read index is no substitute: it asks the followers only once per commit
   * index, so an idle leader that has been replaced passes it.
   */
  public CompletableFuture<Void> confirmLeadership() {
    long leaderTerm = getLeaderTerm();
    if (leaderTerm == NOT_LEADER) {
      return CompletableFuture.failedFuture(new IOException("This controller is not the leader"));
    }
    return peers.confirmTerm(leaderTerm);
  }

  @Override
  public void close() {
    monitor.close();
    peers.client().close();
    try {
      server.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      peerExecutor.shutdown();
      commandExecutor.shutdown();
    }
  }
}
