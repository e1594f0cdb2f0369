package io.tidelog.broker.group;

import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.streams.StreamsGroupHeartbeatResult;

/** Decides which of the coordinator's results must wait for proof that it is the current one. */
final class GroupResponses {
  private static final short NONE = Errors.NONE.code();

  private GroupResponses() {}

  /**
   * A successful commit has been confirmed by its write. A successful heartbeat that wrote nothing
   * equals a delayed response, and each commit of its member is still checked.
   */
  static boolean needsConfirmation(Object result) {
    return switch (result) {
      case HeartbeatResponseData heartbeat -> heartbeat.errorCode() != NONE;
      case ConsumerGroupHeartbeatResponseData heartbeat -> heartbeat.errorCode() != NONE;
      case ShareGroupHeartbeatResponseData heartbeat -> heartbeat.errorCode() != NONE;
      // A success has been written, and a former owner's refusal only makes its caller reload.
      case ShareStateClient.Answer _ -> false;
      case StreamsGroupHeartbeatResult heartbeat -> heartbeat.data().errorCode() != NONE;
      case OffsetCommitResponseData commit ->
          commit.topics().stream()
              .anyMatch(
                  topic ->
                      topic.partitions().stream()
                          .anyMatch(partition -> partition.errorCode() != NONE));
      case TxnOffsetCommitResponseData commit ->
          commit.topics().stream()
              .anyMatch(
                  topic ->
                      topic.partitions().stream()
                          .anyMatch(partition -> partition.errorCode() != NONE));
      default -> true;
    };
  }
}
