package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.inspect.BucketVerifier;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BucketVerifierTest {
  private final HistoryFixture fixture = new HistoryFixture(1, 2, Map.of());

  @Test
  void reportsNoProblemForObjectsThatExpireDuringTheVerification() {
    PartitionModel model = fixture.createPartition(Map.of("retention.ms", "20000"));
    fixture.appendBatches(model, 20_000, 1000);
    fixture.uploadFlush();
    fixture.scheduler.runFor(5000);

    var verification =
        new BucketVerifier(fixture.createContext(), fixture.store, true).verifyBucket();
    fixture.scheduler.runUntil(verification::isDone, 3_600_000);

    assertEquals(List.of(), verification.join().problems());
    assertTrue(verification.join().replacedObjectCount() > 0, verification.join().toString());
  }

  @ParameterizedTest
  @EnumSource(names = {"DATA", "LEAF_PAGES", "ROOT_PAGES"})
  void namesOnlyTheDamagedObject(ObjectFooter.Kind kind) {
    fixture.appendBatches(fixture.createPartition(Map.of()), 300, 200);
    fixture.uploadFlush();
    fixture.scheduler.runFor(30_000);
    String key =
        fixture.store.getKeys().stream()
            .filter(candidate -> fixture.readFooter(candidate).kind() == kind)
            .findFirst()
            .orElseThrow();

    fixture.store.corruptObject(key, 0);
    assertOnlyProblem("key=" + key + ", partitionId=");

    fixture.scheduler.awaitResult(fixture.store.deleteObjects(List.of(key)));
    assertOnlyProblem("Missing or truncated object: key=" + key);
  }

  private void assertOnlyProblem(String expectedPrefix) {
    List<String> problems = fixture.runVerifier().problems();
    assertEquals(1, problems.size(), problems.toString());
    assertTrue(problems.getFirst().startsWith(expectedPrefix), problems.toString());
  }
}
