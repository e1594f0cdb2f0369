package io.tidelog.history;

import io.tidelog.common.settings.Settings;
import io.tidelog.history.inspect.BucketVerifier;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Counts the stored bytes and the requests of the real code, with default settings, real payloads
 * and a simulated clock. Each argument is a text file whose lines are stored as records. See
 * docs/internals/history.md.
 */
public final class HistoryCosts {
  private HistoryCosts() {}

  public static void main(String[] files) throws IOException {
    for (String file : files) {
      measureFile(Path.of(file));
    }
    if (files.length == 0) {
      for (double ownedShare : new double[] {1, 0.75, 0.25}) {
        for (int partitionCount : new int[] {333, 1333}) {
          for (int variant = 0; variant < 4; variant++) {
            var simulation =
                new ReplaySimulation(partitionCount, variant < 2, variant % 2 == 1, ownedShare, 48);
            System.out.println(simulation + ": " + simulation.runSimulation());
          }
        }
      }
    }
  }

  private static void measureFile(Path file) throws IOException {
    var fixture = new HistoryFixture(1, 1, new Settings(Map.of()));
    PartitionModel model = fixture.createPartition(Map.of());
    long timeMs = fixture.scheduler.getWallTimeMs();
    for (String line : Files.readAllLines(file)) {
      timeMs += fixture.random.nextInt(100);
      model.appendRecords(
          Compression.NONE, new SimpleRecord(timeMs, line.getBytes(StandardCharsets.UTF_8)));
    }
    fixture.uploadFlush();
    BucketVerifier.Report report = fixture.verifyBucket();
    System.out.printf(
        "%s: storedPerByte=%.3f%n",
        file.getFileName(), (double) report.storedBytes() / (double) report.dataBytes());
  }
}
