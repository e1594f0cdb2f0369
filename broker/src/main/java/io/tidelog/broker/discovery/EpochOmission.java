package io.tidelog.broker.discovery;

import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.ClientState;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Keeps a move from removing partitions from a consumer's commits. A Java consumer validates its
 * position with each new leader whose epoch it knows, and omits the partition from its commits
 * until then, including the last one before a rebalance or its exit. A move never invalidates a
 * position, so such a consumer gets a leader epoch only where another event may have. See
 * journal/decisions/leader-epochs-of-consumers.md.
 */
final class EpochOmission {
  /** An older client fetches by name, so only the epoch tells it that a topic was re-created. */
  private static final short MIN_VERSION = 12;

  private EpochOmission() {}

  /** A producer keeps the epochs, since a new one ends its retry backoff. */
  static boolean omitsEpochs(ClientState client, RequestHeader header) {
    return client.hasTrait(ClientTrait.OMITS_UNVALIDATED_POSITIONS)
        && header.apiVersion() >= MIN_VERSION
        && !client.isProducer()
        && !client.getProfile().hasTrait(ClientTrait.NEVER_JOINS_GROUP, header);
  }

  /** Returns whether a consumer's position may follow records that the partition does not have. */
  static boolean needsValidation(Topic topic, Partition partition) {
    if (!partition.lostRanges().isEmpty()) {
      return true;
    }
    TopicLink link = topic.link();
    if (link != null) {
      return link.promotion() != null && link.promotion().wasForced();
    }
    // Only a topic that may have replaced another of its name starts at a later epoch.
    return topic.firstLeaderEpoch() > (topic.ignoresEpochZero() ? 1 : 0);
  }
}
