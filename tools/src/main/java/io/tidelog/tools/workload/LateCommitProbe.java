package io.tidelog.tools.workload;

import io.tidelog.common.Address;
import io.tidelog.metadata.model.Topic;
import io.tidelog.tools.checker.Anomaly;
import io.tidelog.tools.checker.ClientTrace;
import io.tidelog.tools.client.KafkaConnection;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Commits rising offsets through one node until that fails, and then through the next. The other
 * clients time out first, which excuses a late commit. This one waits for each answer, so its
 * offset may return only to a commit whose connection ended. Not thread-safe.
 */
public final class LateCommitProbe implements AutoCloseable {
  private static final int COMMIT_VERSION = 8;
  private static final int FETCH_VERSION = 7;

  /** Any existing topic would do. */
  private static final String TOPIC = Topic.CONSUMER_OFFSETS;

  private final String group = "late-commits-" + UUID.randomUUID();
  private final ClientTrace trace;
  private final List<Address> addresses;
  private final Duration timeout;
  private final Set<Long> unansweredOffsets = new HashSet<>();
  private int addressIndex;
  private @Nullable KafkaConnection connection;
  private @Nullable KafkaConnection abandonedConnection;
  private long lastOffset;
  private long acknowledgedOffset = -1;

  public LateCommitProbe(
      ClientTrace trace, List<Address> addresses, int firstIndex, Duration timeout) {
    this.trace = trace;
    this.addresses = addresses;
    this.timeout = timeout;
    addressIndex = firstIndex;
  }

  /** Makes one attempt with a new offset, and returns whether it was acknowledged. */
  public boolean commitNextOffset() {
    try {
      OffsetCommitResponseData response =
          getConnection().callBroker(createNextCommit(), COMMIT_VERSION);
      if (response.topics().getFirst().partitions().getFirst().errorCode() == Errors.NONE.code()) {
        acknowledgedOffset = lastOffset;
        return true;
      }
    } catch (UncheckedIOException _) {
      unansweredOffsets.add(lastOffset);
    }
    selectNextNode();
    return false;
  }

  /**
   * Sends a commit that must never follow a later one, and leaves its connection open, as
   * librdkafka does after a timeout. Follows an acknowledged commit.
   */
  public void abandonNextCommit() {
    abandonedConnection = getConnection();
    connection = null;
    selectNextNode();
    try {
      abandonedConnection.sendRequest(createNextCommit(), COMMIT_VERSION);
    } catch (UncheckedIOException _) {
      // The node has closed the connection, and so runs no request of it.
    }
  }

  /** Makes one attempt to read the offset, and returns whether it was checked. */
  public boolean checkOffset() {
    var request =
        new OffsetFetchRequestData()
            .setGroupId(group)
            .setTopics(
                List.of(
                    new OffsetFetchRequestTopic().setName(TOPIC).setPartitionIndexes(List.of(0))));
    try {
      OffsetFetchResponseData response = getConnection().callBroker(request, FETCH_VERSION);
      if (response.errorCode() == Errors.NONE.code()
          && response.topics().getFirst().partitions().getFirst().errorCode()
              == Errors.NONE.code()) {
        long offset = response.topics().getFirst().partitions().getFirst().committedOffset();
        if (offset < acknowledgedOffset && !unansweredOffsets.contains(offset)) {
          trace.addFailure(
              Anomaly.WRONG_COMMITTED_OFFSET,
              "group=%s has offset=%d after the commit of acknowledgedOffset=%d"
                  .formatted(group, offset, acknowledgedOffset));
        }
        return true;
      }
    } catch (UncheckedIOException _) {
      // Another node may answer.
    }
    selectNextNode();
    return false;
  }

  @Override
  public void close() {
    selectNextNode();
    if (abandonedConnection != null) {
      abandonedConnection.close();
    }
  }

  private OffsetCommitRequestData createNextCommit() {
    var partition = new OffsetCommitRequestPartition().setCommittedOffset(++lastOffset);
    return new OffsetCommitRequestData()
        .setGroupId(group)
        .setTopics(
            List.of(
                new OffsetCommitRequestTopic().setName(TOPIC).setPartitions(List.of(partition))));
  }

  private KafkaConnection getConnection() {
    if (connection == null) {
      Address address = addresses.get(addressIndex);
      connection = new KafkaConnection(address.host(), address.port(), timeout);
      connection.setClientId("late-commit-probe");
    }
    return connection;
  }

  private void selectNextNode() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
    addressIndex = (addressIndex + 1) % addresses.size();
  }
}
