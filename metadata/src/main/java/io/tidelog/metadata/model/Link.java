package io.tidelog.metadata.model;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import io.tidelog.common.codec.Stored;
import java.util.Set;
import java.util.UUID;

/**
 * Copies topics from another cluster, the source, with their offsets. Stored in {@link
 * LinkEntries}. Each of its topics has a {@link TopicLink}.
 *
 * @param linkId distinguishes it from earlier links of this name
 * @param sourceClusterId a source that reports another id is not copied from
 * @param minProducerId this cluster may have given lower ids to its producers, and so may the
 *     source
 * @param promotedTopicIds never copied again, even after their deletion in this cluster
 */
@Stored("link")
@Since(FeatureLevel.LINKS)
public record Link(
    UUID linkId,
    String name,
    String sourceClusterId,
    Options options,
    Phase phase,
    long minProducerId,
    Set<UUID> promotedTopicIds) {

  /**
   * What an operator has chosen.
   *
   * @param bootstrapServers the source's addresses, as in {@code bootstrap.servers}
   * @param topicPattern a regular expression that matches the whole name of each topic to copy
   * @param maxBytesPerSecond for all brokers together, or 0 for no limit
   * @param startsAtEnd whether the records from before the link's creation are skipped, except in
   *     compacted topics
   */
  public record Options(
      String bootstrapServers,
      String topicPattern,
      long maxBytesPerSecond,
      boolean startsAtEnd,
      Set<Subject> excludedSubjects) {}

  /** What a link copies besides topics. */
  public enum Subject {
    POSITIONS,
    ACLS,
    QUOTAS
  }

  /** Whether the link contacts its source. */
  public enum Phase {
    RUNNING,
    /** Nothing is copied or relayed. */
    PAUSED,
    /** All topics are promoted. The link only copies positions and monitors the source's ends. */
    PROMOTED,
    /** All topics are promoted without the source, whose ends the link still monitors. */
    FAILED_OVER
  }

  public boolean isPromoted() {
    return phase == Phase.PROMOTED || phase == Phase.FAILED_OVER;
  }

  public Link withOptions(Options newOptions) {
    return new Link(
        linkId, name, sourceClusterId, newOptions, phase, minProducerId, promotedTopicIds);
  }

  public Link withPhase(Phase newPhase) {
    return new Link(
        linkId, name, sourceClusterId, options, newPhase, minProducerId, promotedTopicIds);
  }

  public Link withPromotedTopicIds(Set<UUID> topicIds) {
    return new Link(linkId, name, sourceClusterId, options, phase, minProducerId, topicIds);
  }
}
