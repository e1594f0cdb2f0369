package io.tidelog.metadata.model;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Marks a topic that a {@link Link} has created with the source's topic id. It outlives the link.
 *
 * <pre>
 * MIRRORING ◄──► DRAINING ──► PROMOTED
 *     ▲ └──────────┴──► FAILED, DETACHED ──► PROMOTED, by force only
 *     └──────────────────────── DETACHED, once a new link adopts the topic
 * </pre>
 *
 * @param stateVersion the version of the command that set {@code state}
 * @param failure why the topic is FAILED, or empty
 * @param minProducerId see {@link Link#minProducerId}. A client must not write with a lower id
 * @param startOffsets by partition index: the copy skips the offsets below. Missing ones are 0
 * @param promotion null unless the topic is PROMOTED
 * @param createTimeMs a wall time before the copy of the first batch, or 0 if release 0.4.0 wrote
 *     this record
 */
@Since(FeatureLevel.LINKS)
public record TopicLink(
    String linkName,
    State state,
    long stateVersion,
    String failure,
    long minProducerId,
    List<Long> startOffsets,
    @Nullable Promotion promotion,
    long createTimeMs) {

  /** Who writes to the topic. */
  public enum State {
    /** The owners copy the source's batches, and relay the clients' writes to the source. */
    MIRRORING,
    /** The owners copy, and clients' writes wait. */
    DRAINING,
    /** Clients write as to any other topic. */
    PROMOTED,
    /** Read-only, because the source's log no longer continues the copy. */
    FAILED,
    /** Read-only, because the link was deleted before a promotion. */
    DETACHED
  }

  /**
   * Where the copy has ended.
   *
   * @param endOffsets by partition index: the confirmed ends that the owners had reported
   * @param firstWritableOffsets empty, unless the promotion was forced. The owner then fills each
   *     partition up to this offset before any other append, so that it reuses none of the source's
   */
  public record Promotion(List<Long> endOffsets, List<Long> firstWritableOffsets) {
    public boolean wasForced() {
      return !firstWritableOffsets.isEmpty();
    }

    /** Returns 0 for a partition that was added after the promotion. */
    public long getEndOffset(int partitionIndex) {
      return getOffset(endOffsets, partitionIndex);
    }

    public long getFirstWritableOffset(int partitionIndex) {
      return getOffset(wasForced() ? firstWritableOffsets : endOffsets, partitionIndex);
    }
  }

  /** Returns whether the owners copy the topic while its link is RUNNING. */
  public boolean isCopied() {
    return state == State.MIRRORING || state == State.DRAINING;
  }

  public long getStartOffset(int partitionIndex) {
    return getOffset(startOffsets, partitionIndex);
  }

  public TopicLink withState(State newState, long version) {
    return new TopicLink(
        linkName, newState, version, "", minProducerId, startOffsets, null, createTimeMs);
  }

  public TopicLink withFailure(String reason, long version) {
    return new TopicLink(
        linkName, State.FAILED, version, reason, minProducerId, startOffsets, null, createTimeMs);
  }

  public TopicLink withPromotion(Promotion newPromotion, long version) {
    return new TopicLink(
        linkName,
        State.PROMOTED,
        version,
        "",
        minProducerId,
        startOffsets,
        newPromotion,
        createTimeMs);
  }

  private static long getOffset(List<Long> offsets, int partitionIndex) {
    return partitionIndex < offsets.size() ? offsets.get(partitionIndex) : 0;
  }
}
