package io.tidelog.volumeservice;

import static io.tidelog.volumeservice.AllocationPlan.CHUNK_BYTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.volumeservice.AllocationPlan.Range;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AllocationPlanTest {
  private static final int WRITE_BYTES = 1 << 20;
  private static final long CAPACITY_BYTES = 3L * CHUNK_BYTES + WRITE_BYTES;

  private final AllocationPlan plan = new AllocationPlan(CAPACITY_BYTES);

  @Test
  void allocatesNothingForVolumeThatIsHardlyWritten() {
    for (long position = 0; position < CHUNK_BYTES - WRITE_BYTES; position += WRITE_BYTES) {
      assertNull(plan.recordWrite(position, WRITE_BYTES));
    }
  }

  @Test
  void allocatesEachChunkOnceBeforeItIsWrittenAndWithinTheCapacity() {
    List<Range> ranges = new ArrayList<>();
    for (long writtenBytes = 0; writtenBytes < 2 * CAPACITY_BYTES; writtenBytes += WRITE_BYTES) {
      Range range = plan.recordWrite(writtenBytes % CAPACITY_BYTES, WRITE_BYTES);
      if (range != null && range.position() > 0) {
        assertTrue(range.position() > writtenBytes, range::toString);
        ranges.add(range);
      }
    }

    assertEquals(
        List.of(
            new Range(CHUNK_BYTES, CHUNK_BYTES),
            new Range(2L * CHUNK_BYTES, CHUNK_BYTES),
            new Range(3L * CHUNK_BYTES, WRITE_BYTES)),
        ranges);
  }
}
