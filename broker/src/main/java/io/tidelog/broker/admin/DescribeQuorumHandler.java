package io.tidelog.broker.admin;

import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.common.Address;
import io.tidelog.controller.client.ControllerProtocol;
import io.tidelog.controller.client.ControllerProtocol.LeaderTerm;
import io.tidelog.controller.client.SuccessorAddresses;
import io.tidelog.rpc.RpcClient;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeQuorumRequestData;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.Listener;
import org.apache.kafka.common.message.DescribeQuorumResponseData.Node;
import org.apache.kafka.common.message.DescribeQuorumResponseData.PartitionData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.ReplicaState;
import org.apache.kafka.common.message.DescribeQuorumResponseData.TopicData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeQuorumRequest;

/**
 * Answers DescribeQuorum with the controllers as voters. The high watermark is the version of this
 * broker's view. The followers' log end offsets and fetch times are reported as unknown.
 */
public final class DescribeQuorumHandler implements ApiHandler {
  private static final long TIMEOUT_MS = 1000;

  /** Differs from every term, so that a controller answers without waiting for a change. */
  private static final long UNKNOWN_TERM = -1;

  private static final long UNKNOWN_OFFSET = -1;

  private final Supplier<List<Address>> addressSource;
  private final RpcClient rpcClient;
  private final LogAccess logAccess;

  public DescribeQuorumHandler(
      Supplier<List<Address>> addressSource, RpcClient rpcClient, LogAccess logAccess) {
    this.addressSource = addressSource;
    this.rpcClient = rpcClient;
    this.logAccess = logAccess;
  }

  @Override
  public CompletableFuture<DescribeQuorumResponseData> handleRequest(KafkaRequest request) {
    DescribeQuorumRequestData data = request.getBody(DescribeQuorumRequest.class).data();
    if (!data.equals(
        DescribeQuorumRequest.singletonRequest(Topic.CLUSTER_METADATA_TOPIC_PARTITION))) {
      return CompletableFuture.completedFuture(
          DescribeQuorumRequest.getPartitionLevelErrorResponse(
              data, Errors.UNKNOWN_TOPIC_OR_PARTITION));
    }
    List<Address> knownAddresses = addressSource.get();
    return Futures.mapConcurrently(knownAddresses, this::queryLeaderTerm)
        .thenCompose(responses -> describeReportedControllers(knownAddresses, responses));
  }

  /** Repeats the query if the controllers report other addresses than the known ones. */
  private CompletableFuture<DescribeQuorumResponseData> describeReportedControllers(
      List<Address> knownAddresses, List<LeaderTerm> responses) {
    List<Address> addresses =
        SuccessorAddresses.selectCurrentAddresses(
            knownAddresses, responses.stream().map(LeaderTerm::controllerAddresses).toList());
    return addresses.equals(knownAddresses)
        ? CompletableFuture.completedFuture(buildResponse(addresses, responses))
        : Futures.mapConcurrently(addresses, this::queryLeaderTerm)
            .thenApply(newResponses -> buildResponse(addresses, newResponses));
  }

  private CompletableFuture<LeaderTerm> queryLeaderTerm(Address address) {
    return rpcClient
        .callMethod(address, ControllerProtocol.AWAIT_LEADER_TERM, UNKNOWN_TERM, TIMEOUT_MS)
        .exceptionally(_ -> LeaderTerm.NONE);
  }

  private DescribeQuorumResponseData buildResponse(
      List<Address> addresses, List<LeaderTerm> responses) {
    List<Long> leaderTerms = responses.stream().map(LeaderTerm::term).toList();
    long term = Collections.max(leaderTerms);
    if (term == ControllerProtocol.NOT_LEADER) {
      throw Errors.REQUEST_TIMED_OUT.exception("No reachable controller is the leader.");
    }
    var response = new DescribeQuorumResponseData();
    var quorum =
        new PartitionData()
            .setLeaderId(leaderTerms.indexOf(term))
            .setLeaderEpoch((int) Math.min(term, Integer.MAX_VALUE))
            .setHighWatermark(logAccess.getView().version());
    for (int nodeId = 0; nodeId < addresses.size(); nodeId++) {
      quorum
          .currentVoters()
          .add(
              new ReplicaState()
                  .setReplicaId(nodeId)
                  .setLogEndOffset(
                      nodeId == quorum.leaderId() ? quorum.highWatermark() : UNKNOWN_OFFSET));
      Address address = addresses.get(nodeId);
      var node = new Node().setNodeId(nodeId);
      node.listeners()
          .add(new Listener().setName("RPC").setHost(address.host()).setPort(address.port()));
      response.nodes().add(node);
    }
    return response.setTopics(
        List.of(
            new TopicData()
                .setTopicName(Topic.CLUSTER_METADATA_TOPIC_NAME)
                .setPartitions(List.of(quorum))));
  }
}
