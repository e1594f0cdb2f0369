package io.tidelog.metadata.state;

import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ConditionalCommand;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Records the recent administrative changes, against which the leader checks a {@link
 * Precondition}. Every controller records them, so an election loses nothing. No transition reads
 * them, and they are not part of a snapshot.
 */
final class ConflictTracker {
  private static final int MAX_KEY_COUNT = 50_000;

  /** Bounds the sum of {@link #computeWeight} over the retained results. */
  static final int MAX_RESULT_WEIGHT = 20_000;

  private final ChangeLog<ConflictKey> changedKeys = new ChangeLog<>(() -> MAX_KEY_COUNT);
  private final LinkedHashMap<UUID, CommandResult> resultsByRequestId = new LinkedHashMap<>();
  private long resultWeight;
  private long evictedResultVersion;

  /** {@code keptDefaults} tells that the command is known to have left the topic defaults alone. */
  void recordCommand(Command command, CommandResult result, boolean keptDefaults) {
    if (result.status() == CommandResult.Status.OK) {
      ConflictKey.listWrittenKeys(command).stream()
          .filter(key -> !(keptDefaults && key.equals(ConflictKey.TOPIC_DEFAULTS)))
          .forEach(key -> changedKeys.recordChange(key, result.version()));
    }
    if (command instanceof ConditionalCommand conditional
        && conditional.precondition().baseVersion() > 0
        && resultsByRequestId.putIfAbsent(
                conditional.precondition().requestId(), shareEqualItems(result))
            == null) {
      resultWeight += computeWeight(result);
      while (resultWeight > MAX_RESULT_WEIGHT) {
        CommandResult evicted = resultsByRequestId.pollFirstEntry().getValue();
        resultWeight -= computeWeight(evicted);
        evictedResultVersion = evicted.version();
      }
    }
  }

  @Nullable CommandResult findResult(UUID requestId) {
    return resultsByRequestId.get(requestId);
  }

  boolean hasAllResultsAfter(long baseVersion) {
    return baseVersion >= evictedResultVersion;
  }

  boolean mayHaveChangedAfter(ConflictKey key, long baseVersion) {
    return changedKeys.mayHaveChangedAfter(key, baseVersion);
  }

  private static int computeWeight(CommandResult result) {
    return hasEqualItems(result) ? 1 : 1 + result.items().size();
  }

  private static boolean hasEqualItems(CommandResult result) {
    return result.items().stream().distinct().count() == 1;
  }

  private static CommandResult shareEqualItems(CommandResult result) {
    return hasEqualItems(result)
        ? new CommandResult(
            result.status(),
            result.message(),
            result.version(),
            result.value(),
            Collections.nCopies(result.items().size(), result.items().getFirst()))
        : result;
  }
}
