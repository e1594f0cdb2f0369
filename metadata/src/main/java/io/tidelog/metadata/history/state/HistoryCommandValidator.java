package io.tidelog.metadata.history.state;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.ErasureGroups;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntries;
import io.tidelog.metadata.history.JobKey;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryCommand.NewObject;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that a command is well formed, so that applying it cannot fail halfway. */
final class HistoryCommandValidator {
  private HistoryCommandValidator() {}

  /** Returns what is wrong with the command, or null. */
  static @Nullable String findViolation(HistoryCommand command, int shardCount) {
    try {
      validateCommand(command, shardCount);
      return null;
    } catch (CorruptDataException e) {
      return e.getMessage();
    }
  }

  private static void validateCommand(HistoryCommand command, int shardCount) {
    switch (command) {
      case HistoryCommand.CommitFlush flush -> {
        checkCondition(!flush.objects().isEmpty(), "A flush has no object");
        Set<ObjectId> objectIds = validateNewObjects(flush.objects(), flush.holderEpoch());
        flush
            .tails()
            .forEach(
                tail ->
                    IndexEntries.validateContiguity(validateExtents(tail.extents(), objectIds), 0));
      }
      case HistoryCommand.CommitMerge merge -> {
        Set<ObjectId> objectIds = validateNewObjects(merge.objects(), merge.brokerEpoch());
        merge.partitions().forEach(partition -> validateExtents(partition.extents(), objectIds));
      }
      case HistoryCommand.CommitIndex index -> {
        validateShard(index.shard(), shardCount);
        validateSequence(index.objects(), index.brokerEpoch());
        checkCondition(
            index.releaseTimesMs().isEmpty()
                || index.releaseTimesMs().size() == ErasureGroups.COUNT_PER_SHARD,
            "releaseTimesMs does not have one time for each erasure group");
        checkCondition(
            index.objects().contains(index.usageTable().objectId()),
            "The usage table is not in one of the command's objects");
      }
      case HistoryCommand.CompleteOrphanScan scan -> validateShard(scan.shard(), shardCount);
      case HistoryCommand.CompleteErasure erasure ->
          validateShard(ErasureGroups.getShard(erasure.group()), shardCount);
      case HistoryCommand.ReplaceUsageTable replacement ->
          validateShard(replacement.shard(), shardCount);
      case HistoryCommand.StartJob start -> {
        if (start.inputs().key().kind() == JobKey.Kind.INDEX_UPDATE) {
          validateShard(start.inputs().key().subject(), shardCount);
        }
      }
      case HistoryCommand.FinishJob finish -> {
        if (finish.result() != null) {
          validateCommand(finish.result(), shardCount);
        }
      }
      case HistoryCommand.RemoveDeletedObjects _,
          HistoryCommand.CommitKeyCompaction _,
          HistoryCommand.RetryJobs _ -> {}
    }
  }

  private static Set<ObjectId> validateNewObjects(List<NewObject> objects, long writerEpoch) {
    List<ObjectId> objectIds = objects.stream().map(NewObject::objectId).toList();
    validateSequence(objectIds, writerEpoch);
    return Set.copyOf(objectIds);
  }

  private static void validateSequence(List<ObjectId> objectIds, long writerEpoch) {
    long previousSequence = -1;
    for (ObjectId objectId : objectIds) {
      if (objectId.writerEpoch() != writerEpoch || objectId.sequence() <= previousSequence) {
        throw new CorruptDataException(
            objectId + " is out of order or not of writerEpoch=" + writerEpoch);
      }
      previousSequence = objectId.sequence();
    }
  }

  @CanIgnoreReturnValue
  private static List<Extent> validateExtents(byte[] encodedExtents, Set<ObjectId> objectIds) {
    List<Extent> extents = IndexCodec.decodeExtents(encodedExtents);
    checkCondition(!extents.isEmpty(), "A partition has no extent");

    checkCondition(
        extents.stream().allMatch(extent -> objectIds.contains(extent.location().objectId())),
        "An extent is not in one of the command's objects");
    return extents;
  }

  private static void validateShard(long shard, int shardCount) {
    checkCondition(shard >= 0 && shard < shardCount, "shard=" + shard + " does not exist");
  }

  private static void checkCondition(boolean condition, String violation) {
    if (!condition) {
      throw new CorruptDataException(violation);
    }
  }
}
