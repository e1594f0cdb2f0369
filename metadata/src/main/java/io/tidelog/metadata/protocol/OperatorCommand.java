package io.tidelog.metadata.protocol;

import io.tidelog.common.codec.Tag;
import java.util.List;

/** Commands behind the administrative command line and the console. */
public sealed interface OperatorCommand extends Command {
  /** Moves each ACTIVE broker to DRAINING. Refused if no ACTIVE broker would remain. */
  @Tag(301)
  record DrainBrokers(List<Integer> brokerIds) implements OperatorCommand {}

  /**
   * Declares the volume of a RETIRED or REVOKED WAL lost, which discards its tails. Any broker then
   * hands off its partitions. The controller never submits this by itself.
   */
  @Tag(302)
  record AbandonWal(long walEpoch) implements OperatorCommand {}
}
