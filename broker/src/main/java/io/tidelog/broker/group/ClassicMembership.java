package io.tidelog.broker.group;

import io.tidelog.broker.limits.HeapShare;
import io.tidelog.broker.limits.RateLimitedLogger;
import io.tidelog.broker.network.KafkaRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Answers JoinGroup and SyncGroup within the {@link ClassicMemberLimit}. Thread-safe. */
final class ClassicMembership {
  private static final RateLimitedLogger LOG =
      new RateLimitedLogger(LoggerFactory.getLogger(ClassicMembership.class));
  private static final int MAX_PROTOCOL_COUNT = 64;
  private static final long RECONCILIATION_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  private final GroupService service;
  private final ClassicMemberLimit limit;
  private final AtomicLong reconciliationTimeNs = new AtomicLong(System.nanoTime());

  ClassicMembership(GroupService service) {
    this.service = service;
    limit =
        new ClassicMemberLimit(
            HeapShare.CLASSIC_MEMBERS.getBytes(),
            service.getHeapPlan().openAccount(HeapShare.CLASSIC_MEMBERS));
  }

  CompletableFuture<JoinGroupResponseData> joinGroup(KafkaRequest request) {
    JoinGroupRequestData data = request.getBody(JoinGroupRequest.class).data();
    // The coordinator cannot complete the rebalance of a group in which a member repeats a
    // protocol.
    if (data.protocols().size() > MAX_PROTOCOL_COUNT
        || data.protocols().stream().map(protocol -> protocol.name()).distinct().count()
            < data.protocols().size()) {
      throw Errors.INCONSISTENT_GROUP_PROTOCOL.exception();
    }
    reconcileMembers(request);
    var allocation =
        requireAllocation(
            request, limit.beginJoin(request.getTenant(), request.context().clientId(), data));
    Function<GroupCoordinator, CompletableFuture<JoinGroupResponseData>> join =
        coordinator -> coordinator.joinGroup(request.context(), data, BufferSupplier.NO_CACHING);
    // A known member creates no group, and the leader's SyncGroup is charged for its metadata.
    return (data.memberId().isEmpty()
            ? service.addMembership(request, data.groupId(), data.groupId().length(), 0, join)
            : service.callCoordinator(request, data.groupId(), join))
        .whenComplete(
            (response, _) ->
                limit.endJoin(
                    allocation,
                    data,
                    response == null ? "" : response.memberId(),
                    response == null
                        ? Errors.UNKNOWN_SERVER_ERROR
                        : Errors.forCode(response.errorCode()),
                    System.nanoTime()))
        .thenApply(response -> new JoinGroupResponse(response, request.getVersion()).data());
  }

  CompletableFuture<SyncGroupResponseData> syncGroup(KafkaRequest request) {
    SyncGroupRequest body = request.getBody(SyncGroupRequest.class);
    if (!body.areMandatoryProtocolTypeAndNamePresent()) {
      throw Errors.INCONSISTENT_GROUP_PROTOCOL.exception();
    }
    SyncGroupRequestData data = body.data();
    reconcileMembers(request);
    var allocation =
        data.assignments().isEmpty()
            ? null
            : requireAllocation(request, limit.beginSync(request.getTenant(), data));
    return service
        .callCoordinator(
            request,
            data.groupId(),
            coordinator ->
                coordinator.syncGroup(request.context(), data, BufferSupplier.NO_CACHING))
        .whenComplete(
            (_, _) -> {
              if (allocation != null) {
                limit.endAllocation(allocation, System.nanoTime());
              }
            });
  }

  private static ClassicMemberLimit.Allocation requireAllocation(
      KafkaRequest request, ClassicMemberLimit.@Nullable Allocation allocation) {
    if (allocation == null) {
      LOG.logEvent(
          request.getTenant(),
          () ->
              "The group members of %s have reached their share of the heap or their partition's limit; %s must be retried"
                  .formatted(request.getTenant(), request.body().apiKey()));
      throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
    }
    return allocation;
  }

  /** Releases the memory of members that have left, expired or moved to another broker. */
  private void reconcileMembers(KafkaRequest request) {
    long nowNs = System.nanoTime();
    long previousNs = reconciliationTimeNs.get();
    if (nowNs - previousNs > RECONCILIATION_INTERVAL_NS
        && reconciliationTimeNs.compareAndSet(previousNs, nowNs)) {
      var _ =
          service
              .getCoordinator()
              .thenCompose(
                  coordinator ->
                      coordinator.describeGroups(request.context(), limit.listGroupIds()))
              .thenAcceptAsync(
                  groups ->
                      groups.forEach(
                          group ->
                              limit.releaseAbsentMembers(
                                  group.groupId(),
                                  group.members().stream()
                                      .map(member -> member.memberId())
                                      .collect(Collectors.toSet()),
                                  nowNs)),
                  request.executor());
    }
  }
}
