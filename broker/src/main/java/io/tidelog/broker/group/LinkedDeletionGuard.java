package io.tidelog.broker.group;

import io.tidelog.broker.control.Futures;
import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.KafkaRequest;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DeleteGroupsRequest;
import org.apache.kafka.common.requests.OffsetDeleteRequest;

/** Refuses the deletion of positions that a link would copy again from its source. Thread-safe. */
public record LinkedDeletionGuard(LinkedPositions positions, LinkedPositions.Refresher refresher) {
  /** {@code handler} answers DeleteGroups. It gets only the groups that are not refused. */
  public ApiHandler wrapGroupDeletions(ApiHandler handler) {
    return request -> {
      if (!refresher.hasLinks()) {
        return handler.handleRequest(request);
      }
      DeleteGroupsRequestData data = request.getBody(DeleteGroupsRequest.class).data();
      return Futures.mapInBatches(
              /* batchSize= */ 32,
              request.executor(),
              data.groupsNames().stream().distinct().toList(),
              groupId ->
                  checkDeletion(request, groupId, _ -> true)
                      .thenApply(
                          error ->
                              new DeletableGroupResult()
                                  .setGroupId(groupId)
                                  .setErrorCode(error.error().code())
                                  .setErrorMessage(error.message())))
          .thenComposeAsync(
              checks -> {
                data.setGroupsNames(
                    checks.stream()
                        .filter(check -> check.errorCode() == 0)
                        .map(DeletableGroupResult::groupId)
                        .toList());
                return handler
                    .handleRequest(request)
                    .thenApply(response -> addRefusals(response, checks));
              },
              request.executor());
    };
  }

  /** {@code handler} answers OffsetDelete. */
  public ApiHandler wrapOffsetDeletions(ApiHandler handler) {
    return request -> {
      if (!refresher.hasLinks()) {
        return handler.handleRequest(request);
      }
      OffsetDeleteRequestData data = request.getBody(OffsetDeleteRequest.class).data();
      Set<TopicPartition> partitions =
          data.topics().stream()
              .flatMap(
                  topic ->
                      topic.partitions().stream()
                          .map(entry -> new TopicPartition(topic.name(), entry.partitionIndex())))
              .collect(Collectors.toSet());
      return checkDeletion(request, data.groupId(), partitions::contains)
          .<ApiMessage>thenComposeAsync(
              error ->
                  error.isSuccess()
                      ? handler.handleRequest(request).thenApply(response -> response)
                      : CompletableFuture.completedFuture(
                          new OffsetDeleteResponseData().setErrorCode(error.error().code())),
              request.executor());
    };
  }

  private CompletableFuture<ApiError> checkDeletion(
      KafkaRequest request, String groupId, Predicate<TopicPartition> isDeleted) {
    return positions
        .listLinkedPartitions(request, groupId)
        .thenCompose(
            stored -> refresher.checkDeletion(groupId, stored.stream().filter(isDeleted).toList()))
        .handle((_, failure) -> failure == null ? ApiError.NONE : ApiError.fromThrowable(failure));
  }

  private static ApiMessage addRefusals(ApiMessage response, List<DeletableGroupResult> checks) {
    checks.stream()
        .filter(check -> check.errorCode() != 0)
        .forEach(((DeleteGroupsResponseData) response).results()::add);
    return response;
  }
}
