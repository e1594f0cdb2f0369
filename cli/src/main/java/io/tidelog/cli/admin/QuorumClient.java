package io.tidelog.cli.admin;

import io.netty.channel.EventLoopGroup;
import io.tidelog.common.Address;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerClientSettings;
import io.tidelog.controller.raft.RaftProtocol;
import io.tidelog.controller.raft.RaftProtocol.MemberStatus;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcException;
import io.tidelog.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls each controller directly. */
public final class QuorumClient implements AutoCloseable {
  /**
   * A controller's status, or the reason why it gave none.
   *
   * @param unreachable whether no connection could be established, as opposed to a missing answer
   */
  public record Member(
      int nodeId,
      Address address,
      @Nullable MemberStatus status,
      String error,
      boolean unreachable) {}

  private static final long CALL_TIMEOUT_MS = 3_000;

  private final List<Address> addresses;
  private final EventLoopGroup group;
  private final RpcClient client;

  public QuorumClient(Settings settings) {
    addresses = settings.getValue(ControllerClientSettings.CONTROLLER_ADDRESSES);
    group = Transport.createGroup("quorum", 1);
    client = new RpcClient(group.next(), settings);
  }

  public List<Member> describeMembers() {
    List<CompletableFuture<Member>> calls =
        IntStream.range(0, addresses.size()).mapToObj(id -> callMember(id, false)).toList();
    return calls.stream().map(CompletableFuture::join).toList();
  }

  /** Throws OperationException if the answers show that {@code members} omits a controller. */
  public static void requireAllMembers(List<Member> members) {
    List<MemberStatus> statuses =
        members.stream().map(Member::status).filter(Objects::nonNull).toList();
    long duplicateCount =
        statuses.size() - statuses.stream().map(MemberStatus::nodeId).distinct().count();
    for (MemberStatus status : statuses) {
      if (status.memberCount() > members.size() - duplicateCount) {
        throw new OperationException(
            "controller.addresses must list each of the %d controllers."
                .formatted(status.memberCount()));
      }
    }
  }

  public Member openGate(int nodeId) {
    return callMember(nodeId, true).join();
  }

  /** Returns once a leader serves whose mirror would survive the failure of a volume service. */
  public void waitForMirrorRedundancy(Duration timeout) {
    Polling.waitUntil(
        "the controllers' mirror has all its replicas",
        timeout,
        () ->
            describeMembers().stream()
                .flatMap(member -> Stream.ofNullable(member.status()))
                .anyMatch(
                    status ->
                        status.leader()
                            && !status.mirror().starting()
                            && status.mirror().redundancyProblem().isEmpty()));
  }

  @Override
  public void close() {
    client.close();
    Transport.closeGroup(group);
  }

  private CompletableFuture<Member> callMember(int nodeId, boolean opensGate) {
    Address address = addresses.get(nodeId);
    return client
        .callMethod(address, RaftProtocol.DESCRIBE_MEMBER, opensGate, CALL_TIMEOUT_MS)
        .handle(
            (status, error) ->
                new Member(
                    nodeId,
                    address,
                    status,
                    error == null ? "" : String.valueOf(error.getMessage()),
                    error instanceof RpcException rpcError
                        && rpcError.getKind() == RpcException.Kind.UNREACHABLE));
  }
}
