package io.tidelog.broker.group;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcMethod;
import io.tidelog.rpc.RpcServer;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.ShareStateCoordinator.Outcome;
import org.apache.kafka.coordinator.group.ShareStateCoordinator.Update;

/**
 * Carries the claims and writes of a partition's owner to its share group's coordinator.
 * Thread-safe.
 */
public final class ShareStateClient {
  /** The caller applies it to a local coordinator, which saves a timer on another thread. */
  public static final long ATTEMPT_TIMEOUT_MS = 2000;

  private static final RpcMethod<Query, Answer> METHOD =
      new RpcMethod<>("share.updateStates.v1", Query.class, Answer.class);

  /** {@code updates} name distinct partitions. */
  public record Query(String groupId, List<Update> updates) {}

  /** Has one outcome for each update, in order. */
  public record Answer(List<Outcome> outcomes) {
    static Answer fromError(Query query, Errors error) {
      return new Answer(Collections.nCopies(query.updates().size(), Outcome.fromError(error)));
    }
  }

  private final int brokerId;
  private final GroupService groups;
  private final Supplier<ClusterView> viewSupplier;
  private final RpcClient client;
  private final Executor executor;

  public ShareStateClient(
      int brokerId,
      GroupService groups,
      Supplier<ClusterView> viewSupplier,
      RpcServer server,
      RpcClient client,
      Executor executor) {
    this.brokerId = brokerId;
    this.groups = groups;
    this.viewSupplier = viewSupplier;
    this.client = client;
    this.executor = executor;
    server.addHandler(METHOD, this::answerQuery);
  }

  /**
   * Makes one attempt, and never fails. An update with the outcome COORDINATOR_NOT_AVAILABLE may
   * have been applied, and may be repeated.
   */
  public CompletableFuture<List<Outcome>> applyUpdates(String groupId, List<Update> updates) {
    ClusterView view = viewSupplier.get();
    Broker coordinator =
        TopicLookup.findLeader(view, CoordinatorTopic.GROUPS.findPartitionId(view, groupId));
    var query = new Query(groupId, updates);
    CompletableFuture<Answer> answer;
    if (coordinator == null) {
      answer = CompletableFuture.failedFuture(Errors.NOT_COORDINATOR.exception());
    } else if (coordinator.brokerId() == brokerId) {
      answer = answerQuery(query);
    } else {
      answer = client.callMethod(coordinator.rpcAddress(), METHOD, query, ATTEMPT_TIMEOUT_MS);
    }
    return answer
        .exceptionally(_ -> Answer.fromError(query, Errors.COORDINATOR_NOT_AVAILABLE))
        .thenApply(Answer::outcomes);
  }

  private CompletableFuture<Answer> answerQuery(Query query) {
    ClusterView view = viewSupplier.get();
    List<Boolean> fenced = query.updates().stream().map(update -> isFenced(view, update)).toList();
    List<Update> admitted =
        IntStream.range(0, fenced.size())
            .filter(index -> !fenced.get(index))
            .mapToObj(query.updates()::get)
            .toList();
    return groups
        .callShareStates(
            executor,
            query.groupId(),
            coordinator ->
                coordinator.applyUpdates(query.groupId(), admitted).thenApply(Answer::new))
        .handle(
            (answer, failure) -> {
              if (failure != null) {
                return Answer.fromError(query, Errors.COORDINATOR_NOT_AVAILABLE);
              }
              Iterator<Outcome> outcomes = answer.outcomes().iterator();
              return new Answer(
                  fenced.stream()
                      .map(
                          refused ->
                              refused
                                  ? Outcome.fromError(Errors.FENCED_LEADER_EPOCH)
                                  : outcomes.next())
                      .toList());
            });
  }

  /**
   * The claims alone keep every write. This also refuses a former owner before its successor has
   * made a claim, and keeps it from invalidating that claim.
   */
  private static boolean isFenced(ClusterView view, Update update) {
    Topic topic = view.topicsById().get(update.topicId());
    Partition partition =
        topic == null
            ? null
            : view.findPartition(PartitionIds.of(topic.topicNumber(), update.partitionIndex()));
    int leaderEpoch = update.state().leaderEpoch();
    return partition != null
        && (partition.leaderEpoch() > leaderEpoch
            || (partition.leaderEpoch() == leaderEpoch
                && view.getLeaderId(partition) == Broker.NO_BROKER));
  }
}
