package io.tidelog.link.relay;

import io.tidelog.log.api.LeaderPartition;
import java.util.function.Consumer;

/**
 * Takes the clients' batches for the partitions that have a mirror. Confined to the log's thread.
 */
@FunctionalInterface
public interface WriteRelay {
  /**
   * Sends the batch to the link's source, or refuses it. Then {@code onResult} runs once on the
   * log's thread: at once, or at about the request's deadline at the latest.
   *
   * @param partition must be ACTIVE
   * @return false if the batch and its connection's later ones must wait, as during a promotion
   */
  boolean tryRelayBatch(
      LeaderPartition partition, RelayRequest request, Consumer<RelayResult> onResult);
}
