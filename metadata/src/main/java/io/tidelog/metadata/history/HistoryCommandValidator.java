package io.tidelog.metadata.history;

import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryCommand.NewObject;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that a command is well formed, so that applying it cannot fail halfway. */
final class HistoryCommandValidator {
  private HistoryCommandValidator() {}

  /** Returns what is wrong with the command, or null. */
  static @Nullable String findViolation(HistoryCommand command) {
    try {
      validateCommand(command);
      return null;
    } catch (CorruptDataException e) {
      return e.getMessage();
    }
  }

  private static void validateCommand(HistoryCommand command) {
    switch (command) {
      case HistoryCommand.CommitFlush flush -> {
        checkCondition(!flush.objects().isEmpty(), "A flush has no object");
        Set<ObjectId> objectIds = validateNewObjects(flush.objects(), flush.holderEpoch());
        flush.tails().forEach(tail -> validateExtents(tail.extents(), objectIds));
      }
      case HistoryCommand.CommitCompaction compaction -> {
        Set<ObjectId> objectIds =
            validateNewObjects(compaction.objects(), compaction.brokerEpoch());
        compaction
            .partitions()
            .forEach(partition -> validateExtents(partition.extents(), objectIds));
      }
      case HistoryCommand.CommitIndex index -> {
        validateShard(index.shard());
        validateSequence(index.objects(), index.brokerEpoch());
        checkCondition(
            index.objects().contains(index.ledger().objectId()),
            "The ledger is not in one of the command's objects");
      }
      case HistoryCommand.CompleteOrphanScan scan -> validateShard(scan.shard());
      case HistoryCommand.ForgetObjects _ -> {}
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

  private static void validateExtents(byte[] encodedExtents, Set<ObjectId> objectIds) {
    List<Extent> extents = IndexCodec.decodeExtents(encodedExtents);
    checkCondition(!extents.isEmpty(), "A partition has no extent");
    checkCondition(
        extents.stream().allMatch(extent -> objectIds.contains(extent.location().objectId())),
        "An extent is not in one of the command's objects");
  }

  private static void validateShard(int shard) {
    checkCondition(shard >= 0 && shard < Shards.COUNT, "shard=" + shard + " does not exist");
  }

  private static void checkCondition(boolean condition, String violation) {
    if (!condition) {
      throw new CorruptDataException(violation);
    }
  }
}
