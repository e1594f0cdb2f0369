package io.tidelog.controller.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.codec.CodecException;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.codec.Tag;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FeatureLevelEntryTest {
  /** A log entry as the releases of level 0 declare it, without the actions that follow tag 1. */
  record InitialEntry(
      long leaderTerm, long proposalId, long confirmedIndex, InitialAction action) {}

  sealed interface InitialAction {}

  @Tag(1)
  record InitialApplyCommand(Command command) implements InitialAction {}

  private static final int SUPPORTED_LEVEL = FeatureLevel.getSupportedLevel();
  private static final UUID CLUSTER_ID = new UUID(1, 2);

  private final MirroredState state = new MirroredState(_ -> {});

  @Test
  void aControllerOfLevel0CannotDecodeAnActivation() {
    var otherUpdate = new TopicCommand.UpdateEntries(Map.of("key", new byte[4]), List.of());
    assertTrue(decodeAtLevel0(otherUpdate).action() instanceof InitialApplyCommand);

    var error = assertThrows(CodecException.class, () -> decodeAtLevel0(createActivation(1)));

    assertTrue(error.toString().contains("upgrade this node"), error::toString);
  }

  @Test
  void anExistingClusterStaysAtLevel0UntilTheActivation() {
    addAction(new LogEntry.AssignClusterId(CLUSTER_ID));
    assertEquals(FeatureLevel.INITIAL, state.getClusterState().getFeatureLevel());

    addAction(LogEntry.createAction(createActivation(SUPPORTED_LEVEL)));

    assertEquals(SUPPORTED_LEVEL, state.getClusterState().getFeatureLevel());
  }

  @Test
  void throwsAtAnUnsupportedLevel() {
    for (LogEntry.Action action :
        List.of(
            LogEntry.createAction(createActivation(SUPPORTED_LEVEL + 1)),
            new LogEntry.CreateCluster(CLUSTER_ID, SUPPORTED_LEVEL + 1))) {
      assertThrows(ConfigurationException.class, () -> addAction(action));
    }
  }

  @Test
  void aRollbackKeepsTheLevelOfANewCluster() {
    addAction(new LogEntry.CreateCluster(CLUSTER_ID, SUPPORTED_LEVEL));

    addAction(
        LogEntry.createAction(
            new TopicCommand.UpdateEntries(
                Map.of(ActiveFeatureLevel.ENTRY_KEY, new byte[1]), List.of())));

    assertEquals(1, state.getRollbackCount());
    assertEquals(SUPPORTED_LEVEL, state.getClusterState().getFeatureLevel());
  }

  private static Command createActivation(int level) {
    return new TopicCommand.UpdateEntries(ActiveFeatureLevel.createEntry(level), List.of());
  }

  private static InitialEntry decodeAtLevel0(Command command) {
    byte[] data = new LogEntry(1, 1, 0, LogEntry.createAction(command)).encodeEntry();
    return RecordCodec.of(InitialEntry.class).decodeValue(Arrays.copyOfRange(data, 1, data.length));
  }

  private void addAction(LogEntry.Action action) {
    byte[] data = new LogEntry(1, 1, 0, action).encodeEntry();
    state.addEntry(state.getAppliedIndex() + 1, LogEntry.decodeEntry(data), data);
  }
}
