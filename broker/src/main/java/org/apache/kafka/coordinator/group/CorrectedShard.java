package org.apache.kafka.coordinator.group;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetrics;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetricsShard;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;

/**
 * Kafka's state machine of one offsets partition, without the cases in which it loses committed
 * offsets. A correction must run in the same event as the operation, and Kafka's constructors are
 * package-private, so this class is in Kafka's package. Confined to the partition's events.
 */
final class CorrectedShard extends GroupCoordinatorShard {
  private final GroupMetadataManager groups;
  private final RetainingOffsetManager offsets;
  private final SessionTimerRepair sessionTimers;

  CorrectedShard(
      LogContext logContext,
      GroupMetadataManager groups,
      RetainingOffsetManager offsets,
      Time time,
      CoordinatorTimer<CoordinatorRecord> timer,
      GroupCoordinatorConfig config,
      CoordinatorMetrics metrics,
      CoordinatorMetricsShard shardMetrics) {
    super(logContext, groups, offsets, time, timer, config, metrics, shardMetrics);
    this.groups = groups;
    this.offsets = offsets;
    sessionTimers = new SessionTimerRepair(groups, timer);
  }

  /**
   * Before Kafka refuses a member id that an empty consumer or streams group does not have, it
   * removes the group from memory without tombstones, which hides the group's offsets.
   */
  @Override
  public CoordinatorResult<Boolean, CoordinatorRecord> classicGroupJoin(
      AuthorizableRequestContext context,
      JoinGroupRequestData request,
      CompletableFuture<JoinGroupResponseData> response,
      boolean topologyCleanupHandled) {
    if (request.memberId().isEmpty() || !needsConversion(request.groupId())) {
      var result = super.classicGroupJoin(context, request, response, topologyCleanupHandled);
      if (!result.replayRecords()) {
        result.records().forEach(offsets.getEmptyGroupTimes()::replayRecord);
      }
      return result;
    }
    response.complete(
        new JoinGroupResponseData()
            .setMemberId(request.memberId())
            .setErrorCode(Errors.UNKNOWN_MEMBER_ID.code()));
    return new CoordinatorResult<>(List.of(), false, null, true);
  }

  @Override
  public void replay(long offset, long producerId, short producerEpoch, CoordinatorRecord record) {
    super.replay(offset, producerId, producerEpoch, record);
    offsets.getEmptyGroupTimes().replayRecord(record);
    sessionTimers.replayRecord(record);
  }

  private boolean needsConversion(String groupId) {
    try {
      Group group = groups.group(groupId);
      return group.type() != Group.GroupType.CLASSIC && group.isEmpty();
    } catch (GroupIdNotFoundException e) {
      return false;
    }
  }
}
