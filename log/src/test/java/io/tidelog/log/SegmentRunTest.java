package io.tidelog.log;

import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.wal.CorruptWalException;
import org.junit.jupiter.api.Test;

class SegmentRunTest {
  @Test
  void rejectsASnapshotWithANegativeSegmentNumber() {
    var snapshot = new SegmentRun.Snapshot(-54, 0, 1, 0, 100);

    assertThrows(CorruptWalException.class, () -> SegmentRun.fromSnapshot(snapshot));
  }
}
