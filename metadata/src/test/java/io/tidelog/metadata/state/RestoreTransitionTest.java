package io.tidelog.metadata.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.Broker;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class RestoreTransitionTest {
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
}
