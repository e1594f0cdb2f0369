package io.tidelog.broker.link;

import io.tidelog.link.OwnerClient;
import io.tidelog.link.PartitionProgress;
import io.tidelog.link.control.LinkRequest;
import io.tidelog.link.control.LinkResponse;
import io.tidelog.link.control.TargetCluster;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcMethod;
import java.util.List;
import java.util.Map;

/** The RPCs that manage links. */
public final class LinkProtocol {
  /** Served by the broker that {@code LinkManager.selectManager} returns. */
  public static final RpcMethod<LinkRequest, LinkResponse> MANAGE_LINK =
      new RpcMethod<>("link.manage.v1", LinkRequest.class, LinkResponse.class);

  static final RpcMethod<LinkQuery, Progress> READ_PROGRESS =
      new RpcMethod<>("link.readProgress.v1", LinkQuery.class, Progress.class);
  static final RpcMethod<LinkQuery, OwnPositions> LIST_OWN_POSITIONS =
      new RpcMethod<>("link.listOwnPositions.v1", LinkQuery.class, OwnPositions.class);
  static final RpcMethod<GroupCopy, GroupProblems> COPY_POSITIONS =
      new RpcMethod<>("link.copyPositions.v1", GroupCopy.class, GroupProblems.class);

  /** The broker answers once its view has {@code minVersion}. */
  record LinkQuery(String linkName, long minVersion) {}

  record Progress(List<PartitionProgress> partitions) {}

  /** Has all the groups of these partitions of the offsets topic. */
  record OwnPositions(List<Integer> partitionIndexes, List<TargetCluster.GroupPositions> groups) {}

  record GroupCopy(LinkQuery query, List<String> groupIds, boolean replacesOwnPositions) {}

  record GroupProblems(Map<String, String> byGroupId) {}

  private LinkProtocol() {}

  public static OwnerClient createOwnerClient(RpcClient client) {
    return (owner, linkName, timeoutMs) ->
        client
            .callMethod(owner.rpcAddress(), READ_PROGRESS, new LinkQuery(linkName, 0), timeoutMs)
            .thenApply(Progress::partitions);
  }
}
