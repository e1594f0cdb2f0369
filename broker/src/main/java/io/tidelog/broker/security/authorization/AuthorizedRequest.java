package io.tidelog.broker.security.authorization;

import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.network.KeyCollisionLimit;
import io.tidelog.broker.network.RequestCodec;
import io.tidelog.broker.security.AccessControl;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection;
import org.apache.kafka.security.authorizer.AclEntry;
import org.jspecify.annotations.Nullable;

/** One request on its way to its handler, and the checks that rules apply to it. */
record AuthorizedRequest(
    AccessControl access, ClusterView view, KafkaRequest request, ApiHandler handler) {
  <Q extends ApiMessage> Q getData(Class<Q> type) {
    return type.cast(request.body().data());
  }

  CompletableFuture<? extends ApiMessage> callHandler() {
    return handler.handleRequest(request);
  }

  /** Calls the handler, and lets {@code edit} change a copy of its response. */
  <R extends ApiMessage> CompletableFuture<R> editResponse(Class<R> type, Consumer<R> edit) {
    return editResponse(callHandler(), type, edit);
  }

  <R extends ApiMessage> CompletableFuture<R> editResponse(
      CompletableFuture<? extends ApiMessage> response, Class<R> type, Consumer<R> edit) {
    // A handler's future may complete on the log's thread, and its lists may be immutable.
    return response.thenApplyAsync(
        original -> {
          R copy = type.cast(original.duplicate());
          edit.accept(copy);
          return copy;
        },
        request.executor());
  }

  /** Returns NONE, or the authorization error of the resource's type. */
  Errors checkAccess(AclOperation operation, ResourceType type, String name) {
    return access.authorizeOperation(request.context(), operation, type, name)
        ? Errors.NONE
        : AclEntry.authorizationError(type);
  }

  Errors checkTopic(AclOperation operation, String name) {
    return checkAccess(operation, ResourceType.TOPIC, name);
  }

  /** Checks the topic of {@code topicId}, or if that is zero, the topic of {@code name}. */
  Errors checkTopic(AclOperation operation, @Nullable String name, Uuid topicId) {
    if (!access.isEnabled()) {
      return Errors.NONE;
    }
    String resolvedName = findTopicName(name, topicId);
    return resolvedName == null ? Errors.UNKNOWN_TOPIC_ID : checkTopic(operation, resolvedName);
  }

  @Nullable String findTopicName(@Nullable String name, Uuid topicId) {
    if (topicId.equals(Uuid.ZERO_UUID)) {
      return requireNonNullElse(name, "");
    }
    Topic topic = view.topicsById().get(TopicLookup.fromKafkaId(topicId));
    return topic == null ? null : topic.name();
  }

  @CanIgnoreReturnValue
  AuthorizedRequest requireAccess(AclOperation operation, ResourceType type, String name) {
    Errors error = checkAccess(operation, type, name);
    if (error != Errors.NONE) {
      throw error.exception();
    }
    return this;
  }

  @CanIgnoreReturnValue
  AuthorizedRequest requireClusterAccess(AclOperation operation) {
    return requireAccess(operation, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
  }

  /** Unlike the checks above, logs no denial. */
  boolean isAllowed(AclOperation operation, ResourceType type, String name) {
    return access.isAllowed(request.context(), operation, type, name);
  }

  boolean isAllowedOnCluster(AclOperation operation) {
    return access.isAllowedOnCluster(request.context(), operation);
  }

  int getAllowedOperations(ResourceType type, String name) {
    return access.getAllowedOperations(request.context(), type, name);
  }

  /**
   * Passes the handler only the items that {@code checkItem} allows, and appends the results that
   * Kafka's error response has for the others.
   */
  <Q extends ApiMessage, I, R extends ApiMessage, O extends Message>
      CompletableFuture<? extends ApiMessage> filterItems(
          Class<Q> requestType,
          Function<Q, Collection<I>> getItems,
          Function<I, Errors> checkItem,
          Class<R> responseType,
          Function<R, Collection<O>> getResults) {
    if (!access.isEnabled()) {
      return callHandler();
    }
    List<Errors> errors = getItems.apply(getData(requestType)).stream().map(checkItem).toList();
    if (errors.stream().allMatch(error -> error == Errors.NONE)) {
      return callHandler();
    }
    List<ApiMessage> refusals =
        errors.stream()
            .filter(error -> error != Errors.NONE)
            .distinct()
            .map(
                error ->
                    selectItems(requestType, getItems, errors, error)
                        .getErrorResponse(0, error.exception())
                        .data())
            .toList();
    boolean anyAllowed = errors.contains(Errors.NONE);
    CompletableFuture<? extends ApiMessage> first =
        anyAllowed
            ? callWithErrorResponse(selectItems(requestType, getItems, errors, Errors.NONE))
            : CompletableFuture.completedFuture(refusals.getFirst());
    return editResponse(
        first,
        responseType,
        response -> {
          for (ApiMessage refusal : refusals.subList(anyAllowed ? 0 : 1, refusals.size())) {
            getResults
                .apply(responseType.cast(refusal))
                .forEach(result -> getResults.apply(response).add(copyMessage(result)));
          }
        });
  }

  /** A failure of the handler must not be reported for the refused items too. */
  private CompletableFuture<ApiMessage> callWithErrorResponse(AbstractRequest body) {
    return Futures.captureApiException(
            () -> handler.handleRequest(request.withBody(body)).thenApply(ApiMessage.class::cast))
        .exceptionally(
            failure -> body.getErrorResponse(0, Errors.maybeUnwrapException(failure)).data());
  }

  /** Returns a request with the items whose element of {@code errors} is {@code selected}. */
  private <Q extends ApiMessage, I> AbstractRequest selectItems(
      Class<Q> requestType,
      Function<Q, Collection<I>> getItems,
      List<Errors> errors,
      Errors selected) {
    // Duplicating one of Kafka's keyed collections, or removing from one, can take cubic time.
    Q copy = requestType.cast(reparseRequest(getData(requestType)).data());
    Collection<I> items = getItems.apply(copy);
    List<I> allItems = new ArrayList<>(items);
    items.clear();
    Iterator<Errors> itemErrors = errors.iterator();
    for (I item : allItems) {
      if (itemErrors.next() == selected) {
        if (item instanceof ImplicitLinkedHashCollection.Element element) {
          element.setPrev(ImplicitLinkedHashCollection.INVALID_INDEX);
          element.setNext(ImplicitLinkedHashCollection.INVALID_INDEX);
        }
        items.add(item);
      }
    }
    KeyCollisionLimit.verifyRequest(copy);
    return reparseRequest(copy);
  }

  private AbstractRequest reparseRequest(ApiMessage data) {
    short version = request.getVersion();
    return RequestCodec.parseBody(
        request.body().apiKey(), version, MessageUtil.toByteBufferAccessor(data, version));
  }

  @SuppressWarnings("unchecked") // A generated message duplicates as its own class.
  private static <M extends Message> M copyMessage(M message) {
    return (M) message.duplicate();
  }
}
