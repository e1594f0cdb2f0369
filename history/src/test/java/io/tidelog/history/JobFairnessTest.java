package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.metadata.history.JobKey;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** One broker whose jobs become due faster than it runs them. */
class JobFairnessTest {
  @Test
  void compactsThePartitionsOfEveryShard() {
    var fixture = new HistoryFixture(1, 1, Map.of("history.index.interval.ms", "300000"));
    fixture.createTopic(64, Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1"));

    assertEquals(64, countServedSubjects(fixture, JobKey.Kind.KEY_COMPACTION));
  }

  @Test
  void updatesTheIndexOfEveryShard() {
    var fixture = new HistoryFixture(1, 1, Map.of("history.index.fold.extent.count", "1"));
    fixture.createTopic(256, Map.of());

    assertEquals(32, countServedSubjects(fixture, JobKey.Kind.INDEX_UPDATE));
  }

  /** Writes to every partition continuously, and counts the distinct jobs of {@code kind}. */
  private static int countServedSubjects(HistoryFixture fixture, JobKey.Kind kind) {
    Set<JobKey> servedKeys = new HashSet<>();
    fixture.controller.setCommandListener(
        command -> {
          if (command instanceof HistoryCommand.StartJob start
              && start.inputs().key().kind() == kind) {
            servedKeys.add(start.inputs().key());
          }
        });
    for (int round = 0; round < 80; round++) {
      var record = new SimpleRecord(fixture.scheduler.getWallTimeMs(), new byte[1], new byte[1]);
      fixture.partitions.forEach(model -> model.appendRecords(Compression.NONE, record));
      fixture.uploadFlush();
      fixture.scheduler.runFor(2000);
    }
    return servedKeys.size();
  }
}
