package io.tidelog.controller.mirror;

import static io.tidelog.common.Invariants.checkState;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandApplierTest {
  private static final Command FAILING_COMMAND = new BrokerCommand.AllocateProducerIds(1_000);
  private static final Command COMMAND = new BrokerCommand.AllocateProducerIds(1);

  /** The larger size makes the applier replace its snapshot between the commands. */
  @ParameterizedTest
  @ValueSource(ints = {10, 10 << 20})
  void rollsBackACommandThatThrowsAfterChangingTheState(int sizeBytes) {
    var applier =
        new CommandApplier(
            (state, version, command) -> {
              CommandResult result = state.applyCommand(version, command);
              checkState(!command.equals(FAILING_COMMAND), "Injected failure");
              return result;
            });
    applier.createCluster(new UUID(1, 2), FeatureLevel.getSupportedLevel());
    for (long version = 1; version <= 3; version++) {
      applier.applyCommand(version, COMMAND, sizeBytes);
    }
    byte[] expectedSnapshot = applier.getState().encodeSnapshot();

    CommandResult result = applier.applyCommand(4, FAILING_COMMAND, sizeBytes);

    assertEquals(CommandResult.Status.INVALID, result.status());
    assertArrayEquals(expectedSnapshot, applier.getState().encodeSnapshot());
    assertEquals(3, applier.applyCommand(5, COMMAND, sizeBytes).value());
  }
}
