package io.tidelog.tools.checker;

import io.tidelog.tools.checker.Event.Deletion;
import io.tidelog.tools.checker.Event.Expiration;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Send;
import io.tidelog.tools.checker.Event.SizeLimit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Expresses what retention may delete from a partition as deletions that may have happened. */
record RetentionBounds(ObservedLog log) {
  /** Bounds the batch header, the key and the record header of a batch with one record. */
  static final int MAX_RECORD_OVERHEAD_BYTES = 100;

  /**
   * A record may be deleted once the records after it, as far as they were sent, fill the limit.
   */
  List<Deletion> listDeletions(SizeLimit limit) {
    var deletions = new ArrayList<Deletion>();
    var retainedSends = new ArrayDeque<Send>();
    long retainedBytes = 0;
    for (Send send : log.sends()) {
      if (log.offsetsByValue().containsKey(send.valueId())) {
        retainedSends.addLast(send);
        retainedBytes += getMaxSizeBytes(send);
        while (retainedBytes - getMaxSizeBytes(retainedSends.getFirst()) >= limit.sizeBytes()) {
          Send expired = retainedSends.removeFirst();
          retainedBytes -= getMaxSizeBytes(expired);
          deletions.add(
              createDeletion(
                  log.offsetsByValue().getOrDefault(expired.valueId(), -1L) + 1, send.startNs()));
        }
      }
    }
    return deletions;
  }

  /** All records before the first unexpired one may be deleted. */
  Deletion toDeletion(Expiration expiration) {
    return createDeletion(
        log.valuesByOffset().entrySet().stream()
            .filter(entry -> entry.getValue() > expiration.maxValueId())
            .findFirst()
            .map(Map.Entry::getKey)
            .orElse(log.endOffset()),
        expiration.startNs());
  }

  private Deletion createDeletion(long beforeOffset, long startNs) {
    return new Deletion(log.partition(), beforeOffset, startNs, Long.MAX_VALUE, Outcome.UNKNOWN);
  }

  private static int getMaxSizeBytes(Send send) {
    return Values.createValue(send.valueId()).length + MAX_RECORD_OVERHEAD_BYTES;
  }
}
