package io.tidelog.history.inspect;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.UsageEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** What one verification has found so far. Thread-safe. */
final class Findings {
  private static final int MAX_REPORTED_PROBLEM_COUNT = 100;

  private final HistoryContext context;

  @GuardedBy("this")
  private final Map<ObjectId, Long> referencedBytes = new HashMap<>();

  @GuardedBy("this")
  private final Set<ObjectId> missingIds = new HashSet<>();

  @GuardedBy("this")
  private final List<String> problems = new ArrayList<>();

  @GuardedBy("this")
  private long problemCount;

  @GuardedBy("this")
  private long extentCount;

  @GuardedBy("this")
  private long dataBytes;

  @GuardedBy("this")
  private boolean pageSkipped;

  Findings(HistoryContext context) {
    this.context = context;
  }

  synchronized void addReference(BlockLocation location) {
    referencedBytes.merge(location.objectId(), (long) location.sizeBytes(), Long::sum);
  }

  synchronized void addReference(IndexEntry entry) {
    addReference(entry.location());
    if (entry instanceof Extent) {
      extentCount++;
      dataBytes += entry.dataSizeBytes();
    }
  }

  synchronized void addProblem(String problem) {
    if (++problemCount <= MAX_REPORTED_PROBLEM_COUNT) {
      problems.add(problem);
    }
  }

  /** A missing object is not a problem yet, since the cluster may have replaced it. */
  synchronized void addDamage(String subject, ObjectId objectId, Throwable failure) {
    if (ReadFailures.isMissing(failure)) {
      missingIds.add(objectId);
    } else {
      addProblem(
          "key=" + context.formatKey(objectId) + ", " + subject + ": " + failure.getMessage());
    }
  }

  synchronized void markPageSkipped() {
    pageSkipped = true;
  }

  synchronized Set<ObjectId> copyReferencedIds() {
    return new TreeSet<>(referencedBytes.keySet());
  }

  synchronized boolean isMissing(ObjectId objectId) {
    return missingIds.contains(objectId);
  }

  /** Adds a problem unless {@code usage} matches the object's size and the references to it. */
  synchronized void verifyUsage(UsageEntry usage, long listedSizeBytes) {
    long referenced = referencedBytes.getOrDefault(usage.objectId(), 0L);
    // The references of an unreadable page are unknown.
    if (usage.sizeBytes() != listedSizeBytes
        || usage.liveBytes() < referenced
        || (usage.liveBytes() > referenced && !pageSkipped)) {
      addProblem(
          "key=%s has sizeBytes=%d and referencedBytes=%d, but is recorded as %s"
              .formatted(context.formatKey(usage.objectId()), listedSizeBytes, referenced, usage));
    }
  }

  synchronized BucketVerifier.Report createReport(
      long partitionCount,
      long objectCount,
      long storedBytes,
      long unreferencedObjectCount,
      long replacedObjectCount) {
    return new BucketVerifier.Report(
        partitionCount,
        extentCount,
        objectCount,
        storedBytes,
        dataBytes,
        unreferencedObjectCount,
        replacedObjectCount,
        problemCount,
        List.copyOf(problems));
  }
}
