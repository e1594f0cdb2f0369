package io.tidelog.metadata.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.CommandResult;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class RestoreTransitionTest {
  private static final int BLOCK_SIZE = 1000;

  @Test
  void onlyALossyRestoreRaisesTheFeatureLevelOfSnapshotsAndViews() throws IOException {
    var state = new ClusterState();
    state.loadSnapshot(new ByteArrayInputStream(state.encodeSnapshot()));
    assertEquals(FeatureLevel.INITIAL, state.getFeatureLevel());

    state.loadBackup(new ByteArrayInputStream(state.encodeSnapshot()));
    state.loadSnapshot(new ByteArrayInputStream(state.encodeSnapshot()));

    assertEquals(FeatureLevel.NONZERO_FIRST_OFFSET, state.getFeatureLevel());
    assertEquals(
        FeatureLevel.NONZERO_FIRST_OFFSET,
        ActiveFeatureLevel.getLevel(state.getUpdate(Broker.NO_BROKER, 0).entries()));
  }

  @Test
  void aBackupFromBeforeTheOwnProducerIdRangeReusesNoneOfItsIds() throws IOException {
    var state = new ClusterState();
    state.assignClusterId(new UUID(1, 2));
    state.assignFeatureLevel(FeatureLevel.LINKS);
    byte[] backup = state.encodeSnapshot();
    long lostEndId = allocateProducerIds(state) + BLOCK_SIZE;

    state.loadBackup(new ByteArrayInputStream(backup));

    long firstId = allocateProducerIds(state);
    assertTrue(firstId >= lostEndId, "firstId=" + firstId + " is below lostEndId=" + lostEndId);
  }

  private static long allocateProducerIds(ClusterState state) {
    CommandResult result =
        state.applyCommand(
            state.getVersion() + 1,
            new BrokerCommand.AllocateProducerIds(BLOCK_SIZE, /* needsOwnRange= */ true));
    assertEquals(CommandResult.Status.OK, result.status());
    return result.value();
  }
}
