package io.tidelog.controller.supervisor;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadMonitorTest {
  private final SimulatedFleet fleet = new SimulatedFleet(1, 3, Map.of());
  private final long walEpoch = fleet.getWal(0).walEpoch();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void warnsWhileTheSealedTailsOfAWalAreNotUploaded(boolean isBrokerKilled) {
    sealTailsWithoutUpload(isBrokerKilled);
    fleet.scheduler.runFor(25_000);
    assertEquals(List.of(), listWarnings());

    fleet.scheduler.runFor(10_000);
    assertEquals(0, fleet.describeCluster().unavailablePartitionCount());
    assertTrue(listWarnings().toString().contains("WALs [" + walEpoch + "] have uploaded none"));

    fleet.objectStoreAvailable = true;
    fleet.scheduler.runFor(3_000);
    assertEquals(List.of(), listWarnings());
  }

  @Test
  void doesNotWarnDuringALongUpload() {
    sealTailsWithoutUpload(true);
    for (int flushCount = 0; flushCount < 5; flushCount++) {
      fleet.scheduler.runFor(20_000);
      assertEquals(List.of(), listWarnings());
      long holderEpoch = fleet.state.getFleet().findWal(walEpoch).holderEpoch();
      var object =
          new HistoryCommand.NewObject(new ObjectId(holderEpoch, flushCount), 1000, false, 1000);
      var flush =
          new HistoryCommand.CommitFlush(
              walEpoch, holderEpoch, 0, List.of(object), List.of(), 0, 0);
      assertEquals(CommandResult.Status.OK, fleet.applyCommand(flush).status());
    }
  }

  private void sealTailsWithoutUpload(boolean isBrokerKilled) {
    fleet.createTopic(30);
    fleet.objectStoreAvailable = false;
    if (isBrokerKilled) {
      fleet.getBroker(0).killProcess();
    } else {
      fleet.applyCommand(new BrokerCommand.RetireWal(walEpoch, true));
    }
    fleet.runUntil(fleet::isAvailable);
  }

  private List<String> listWarnings() {
    return fleet.describeCluster().warnings();
  }
}
