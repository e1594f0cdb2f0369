package io.tidelog.metadata.history.state;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.SmallExtentObject;
import io.tidelog.metadata.history.UsageEntry;
import io.tidelog.metadata.protocol.HistoryCommand.NewObject;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongArrayList;

/** The references that one command adds to its own objects. */
final class NewReferences {
  private final Map<ObjectId, Long> liveBytes = new HashMap<>();
  private final Map<ObjectId, LongArrayList> partitionIds = new HashMap<>();

  void addExtent(long partitionId, Extent extent) {
    ObjectId objectId = extent.location().objectId();
    liveBytes.merge(objectId, (long) extent.location().sizeBytes(), Long::sum);
    partitionIds.computeIfAbsent(objectId, _ -> new LongArrayList()).addLong(partitionId);
  }

  void registerObjects(
      ObjectRegistry registry,
      List<NewObject> newObjects,
      int brokerId,
      long timeMs,
      boolean merged) {
    for (NewObject object : newObjects) {
      long referencedBytes = liveBytes.getOrDefault(object.objectId(), 0L);
      var usage =
          new UsageEntry(
              object.objectId(),
              object.sizeBytes(),
              referencedBytes,
              Math.max(0, object.extentBytes() - referencedBytes));
      if (usage.liveBytes() == 0) {
        registry.unlinkObject(object.objectId(), timeMs);
      } else if (object.staged()) {
        long[] ids =
            Arrays.stream(requireNonNull(partitionIds.get(object.objectId())).toLongArray())
                .sorted()
                .distinct()
                .toArray();
        registry.stageObject(new SmallExtentObject(usage, brokerId, timeMs, merged, ids));
      } else {
        registry.applyChange(usage, timeMs);
      }
    }
  }
}
