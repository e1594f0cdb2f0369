package io.tidelog.link.control;

import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.TopicLink;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a link. The components are the fields of {@code tidelog link status --json}.
 *
 * @param lagRecords the offsets that remain to be copied, over all partitions, as far as known
 * @param unknownPartitionCount the partitions of which an owner or the source did not report the
 *     end this time, and for which {@code lagRecords} or {@code strandedRecords} has an earlier
 *     value or none
 * @param strandedRecords the offsets that the source has assigned since their topic's promotion
 * @param sourceError why the source could not be read, or empty
 * @param groupCount the source's groups
 * @param alerts what needs an operator
 * @param notCopied what the source has and this cluster does not get
 */
public record LinkStatus(
    String name,
    Link.Phase state,
    String source,
    String topicPattern,
    long maxBytesPerSecond,
    long lagRecords,
    int unknownPartitionCount,
    long strandedRecords,
    String sourceError,
    int groupCount,
    List<String> alerts,
    List<String> notCopied,
    List<TopicStatus> topics) {

  /**
   * One linked topic.
   *
   * @param error why it has failed, or why a partition does not advance, or empty
   * @param promotionOffsets where the copy of each partition has ended, once it is promoted
   * @param unknownPartitionCount its part of the link's
   */
  public record TopicStatus(
      String name,
      TopicLink.State state,
      int partitionCount,
      long lagRecords,
      long strandedRecords,
      String error,
      List<Long> promotionOffsets,
      int unknownPartitionCount) {
    /** Returns null instead of a 0 that is not known to be current. */
    public @Nullable Long findLagRecords() {
      return selectKnown(
          lagRecords, state == TopicLink.State.PROMOTED || unknownPartitionCount == 0);
    }

    /** Returns null instead of a 0 that is not known to be current. */
    public @Nullable Long findStrandedRecords() {
      return selectKnown(
          strandedRecords, state != TopicLink.State.PROMOTED || unknownPartitionCount == 0);
    }
  }

  /** Returns null instead of a 0 that is not known to be current. */
  public @Nullable Long findLagRecords() {
    return selectKnown(
        lagRecords, topics.stream().allMatch(topic -> topic.findLagRecords() != null));
  }

  /** Returns null instead of a 0 that is not known to be current. */
  public @Nullable Long findStrandedRecords() {
    return selectKnown(
        strandedRecords, topics.stream().allMatch(topic -> topic.findStrandedRecords() != null));
  }

  private static @Nullable Long selectKnown(long count, boolean isCurrent) {
    return count > 0 || isCurrent ? count : null;
  }
}
