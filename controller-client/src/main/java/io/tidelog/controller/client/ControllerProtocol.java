package io.tidelog.controller.client;

import io.tidelog.common.Address;
import io.tidelog.metadata.model.Actor;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.BrokerLoad;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.WriteDelay;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.rpc.RpcMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The RPC methods between the controllers and their clients. Only the leader serves state. */
public final class ControllerProtocol {
  /** The largest encoded command. */
  public static final int MAX_COMMAND_SIZE_BYTES = 4 << 20;

  /** The leader term of a controller that is not the leader. */
  public static final long NOT_LEADER = 0;

  /** The longest time for which a controller holds {@link #AWAIT_LEADER_TERM}. */
  public static final long LEADER_TERM_POLL_MS = 5000;

  /** Returns the term in which the controller leads, once that differs from the given one. */
  public static final RpcMethod<Long, LeaderTerm> AWAIT_LEADER_TERM =
      new RpcMethod<>("controller.awaitLeaderTerm.v1", Long.class, LeaderTerm.class);

  public static final RpcMethod<Command, CommandResult> SUBMIT =
      new RpcMethod<>("controller.submit.v1", Command.class, CommandResult.class);

  /** As {@link #SUBMIT}, with the actor for the audit log. Release 0.4.0 lacks it. */
  public static final RpcMethod<Submission, CommandResult> SUBMIT_AS =
      new RpcMethod<>("controller.submitAs.v1", Submission.class, CommandResult.class);

  public static final RpcMethod<QueryRequest, QueryResponse> QUERY =
      new RpcMethod<>("controller.query.v1", QueryRequest.class, QueryResponse.class);
  public static final RpcMethod<Heartbeat, Void> HEARTBEAT =
      new RpcMethod<>("controller.heartbeat.v1", Heartbeat.class, Void.class);
  public static final RpcMethod<UpdatePoll, ClusterUpdate> POLL_UPDATE =
      new RpcMethod<>("controller.pollUpdate.v1", UpdatePoll.class, ClusterUpdate.class);

  /** Returns whether the leader's bucket lacks the given key, which a broker has just written. */
  public static final RpcMethod<String, Boolean> IS_BUCKET_PROBE_MISSING =
      new RpcMethod<>("controller.isBucketProbeMissing.v1", String.class, Boolean.class);

  /** Served by brokers: returns whether this broker can reach the given registration. */
  public static final RpcMethod<Broker, Boolean> PROBE =
      new RpcMethod<>("broker.probe.v1", Broker.class, Boolean.class);

  /** Served by brokers: returns the brokerEpoch of the current registration. */
  static final RpcMethod<Void, Long> PING =
      new RpcMethod<>("broker.ping.v1", Void.class, Long.class);

  /**
   * The term in which a controller leads the cluster with {@code clusterId}. {@code
   * supportedRelease} is false only from release 0.2.0, which does not send it.
   */
  public record LeaderTerm(
      long term, String clusterId, boolean supportedRelease, List<Address> controllerAddresses) {
    public static final LeaderTerm NONE = new LeaderTerm(NOT_LEADER, "");

    /** Creates a value without the controller's {@code controller.addresses}. */
    public LeaderTerm(long term, String clusterId) {
      this(term, clusterId, true, List.of());
    }

    public LeaderTerm withAddresses(List<Address> addresses) {
      return new LeaderTerm(term, clusterId, supportedRelease, addresses);
    }
  }

  /** A command, and who has requested it. */
  public record Submission(Command command, Actor actor) {}

  /** An encoded {@link Query}. */
  public record QueryRequest(byte[] query) {}

  /** The encoded result, or the reason why the query is invalid. */
  public record QueryResponse(byte[] result, @Nullable String error) {}

  /**
   * Shows that a broker is running. {@code load} is null if it was not measured again, and {@code
   * writeDelay} without Produce traffic.
   */
  public record Heartbeat(
      int brokerId, long brokerEpoch, @Nullable BrokerLoad load, @Nullable WriteDelay writeDelay) {
    public Heartbeat(int brokerId, long brokerEpoch, @Nullable BrokerLoad load) {
      this(brokerId, brokerEpoch, load, null);
    }
  }

  /**
   * A long poll for the changes after {@code knownVersion}, or for the full state if that is 0. The
   * answer has at least {@code minVersion}, also if it comes from a leader that has been replaced.
   *
   * @param hasRecentViewCheck see {@link ViewFreshness#hasRecentViewCheck}
   */
  public record UpdatePoll(
      int brokerId, long knownVersion, long minVersion, boolean hasRecentViewCheck) {
    public UpdatePoll(int brokerId, long knownVersion, long minVersion) {
      this(brokerId, knownVersion, minVersion, false);
    }
  }

  public static String describeUnsupportedController(Address address) {
    return "The controller at %s runs release 0.2.0, which cannot share a cluster with this release. Upgrade every node to 0.3.0 first, or stop all nodes before this upgrade."
        .formatted(address);
  }

  private ControllerProtocol() {}
}
