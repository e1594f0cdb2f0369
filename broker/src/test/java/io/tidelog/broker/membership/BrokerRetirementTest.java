package io.tidelog.broker.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Broker.Phase;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.Query;
import io.tidelog.metadata.state.ClusterState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BrokerRetirementTest {
  private final CountingController controller = new CountingController();
  private final BrokerRetirement retirement =
      new BrokerRetirement(new Settings(Map.of("node.id", "1")), controller, () -> {});

  @Test
  void resumesADrainAfterAFenceButNotAfterItsCancellation() {
    retirement.onPhase(1, Phase.DRAINING, 1);
    retirement.onPhase(2, Phase.ACTIVE, 2);
    assertEquals(1, controller.commandCount);

    retirement.onPhase(2, Phase.DRAINING, 2);
    retirement.onPhase(2, Phase.ACTIVE, 2);
    retirement.onPhase(3, Phase.ACTIVE, 3);
    assertEquals(1, controller.commandCount);
  }

  @Test
  void repeatsTheDrainOfAStoppingProcessInItsNextRegistration() {
    retirement.onPhase(1, Phase.ACTIVE, 1);
    var _ = retirement.drainBeforeShutdown();
    retirement.onPhase(2, Phase.ACTIVE, 2);

    assertEquals(2, controller.commandCount);
  }

  @Test
  void drainsAtShutdownAlthoughAnEarlierDrainWasRefused() {
    controller.status = CommandResult.Status.INSUFFICIENT_CAPACITY;
    retirement.onPhase(1, Phase.DRAINING, 1);
    retirement.onPhase(2, Phase.ACTIVE, 2);
    controller.status = CommandResult.Status.OK;

    assertFalse(retirement.drainBeforeShutdown().isDone());
  }

  @Test
  void stopsOnceTheLastTargetOfItsDrainHasLeft() {
    retirement.onPhase(1, Phase.ACTIVE, 1);
    CompletableFuture<Void> shutdown = retirement.drainBeforeShutdown();
    retirement.onPhase(1, Phase.DRAINING, 2);
    retirement.onFleetUpdate(true);
    assertFalse(shutdown.isDone());

    retirement.onFleetUpdate(false);

    assertTrue(shutdown.isDone());
  }

  private static final class CountingController implements ControllerClient {
    CommandResult.Status status = CommandResult.Status.OK;
    int commandCount;

    @Override
    public CompletableFuture<CommandResult> submitCommand(Command command) {
      commandCount++;
      return CompletableFuture.completedFuture(new CommandResult(status, "", 0, 0, List.of()));
    }

    @Override
    public <R> CompletableFuture<R> runQuery(Query<R> query) {
      return CompletableFuture.completedFuture(new ClusterState().runQuery(query));
    }
  }
}
