package io.tidelog.metadata.protocol;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import io.tidelog.common.codec.Tag;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.LinkCredentials;
import io.tidelog.metadata.model.TopicLink;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Commands that change a {@link Link} or its topics. A broker has checked the source first. */
public sealed interface LinkCommand extends Command {

  /** Creates a RUNNING link. Repeating a linkId succeeds. */
  @Tag(530)
  @Since(FeatureLevel.LINKS)
  record CreateLink(
      UUID linkId,
      String name,
      String sourceClusterId,
      Link.Options options,
      LinkCredentials credentials)
      implements LinkCommand {}

  /** Replaces the options, and the credentials unless they are null. */
  @Tag(531)
  @Since(FeatureLevel.LINKS)
  record UpdateLink(UUID linkId, Link.Options options, @Nullable LinkCredentials credentials)
      implements LinkCommand {}

  /** Moves a link between RUNNING and PAUSED. */
  @Tag(532)
  @Since(FeatureLevel.LINKS)
  record SetLinkPaused(UUID linkId, boolean paused) implements LinkCommand {}

  /** Removes a link, and detaches the topics that it copies. An unknown id counts as deleted. */
  @Tag(533)
  @Since(FeatureLevel.LINKS)
  record DeleteLink(UUID linkId) implements LinkCommand {}

  /**
   * Creates each topic as MIRRORING, or gives it more partitions and new configs, with one item
   * result each. Adopts a DETACHED topic of the same id. Changes no FAILED or PROMOTED topic.
   */
  @Tag(534)
  @Since(FeatureLevel.LINKS)
  record MirrorTopics(UUID linkId, List<SourceTopic> topics) implements LinkCommand {}

  /**
   * A topic as the source describes it. Only its creation uses {@code replicationFactor}, {@code
   * firstLeaderEpoch}, {@code createTimeMs} and {@code startOffsets}.
   */
  record SourceTopic(
      UUID topicId,
      String name,
      int partitionCount,
      Map<String, String> configs,
      int replicationFactor,
      int firstLeaderEpoch,
      List<Long> startOffsets,
      long createTimeMs) {}

  /** Moves a MIRRORING or DRAINING topic to FAILED. Ignores any other. */
  @Tag(535)
  @Since(FeatureLevel.LINKS)
  record FailTopic(UUID topicId, String reason) implements LinkCommand {}

  /**
   * Moves all the topics to DRAINING at the result's version, which invalidates their earlier
   * drains. Refused unless each is MIRRORING or DRAINING.
   */
  @Tag(536)
  @Since(FeatureLevel.LINKS)
  record BeginDrain(UUID linkId, List<UUID> topicIds) implements LinkCommand {}

  /** Returns the link's topics to MIRRORING whose drain began at or before {@code drainVersion}. */
  @Tag(537)
  @Since(FeatureLevel.LINKS)
  record CancelDrain(UUID linkId, long drainVersion) implements LinkCommand {}

  /**
   * Promotes all the topics or none. A promotion that is not forced requires that its topic has
   * been DRAINING since {@code drainVersion}. Repeating it succeeds.
   *
   * @param completesLink whether the link copies no further topics
   */
  @Tag(538)
  @Since(FeatureLevel.LINKS)
  record PromoteTopics(
      String linkName,
      long drainVersion,
      Map<UUID, TopicLink.Promotion> promotionsByTopicId,
      boolean completesLink)
      implements LinkCommand {}

  /**
   * Records that the source has lost these offsets, before their copy, so that consumers get the
   * same error here. Ignores a topic that is not copied, and a range that is already recorded.
   */
  @Tag(539)
  @Since(FeatureLevel.COPIED_LOST_RANGES)
  record CopyLostRange(long partitionId, long startOffset, long endOffset) implements LinkCommand {}
}
