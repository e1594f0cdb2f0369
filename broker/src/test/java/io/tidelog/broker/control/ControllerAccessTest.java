package io.tidelog.broker.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.tidelog.common.ManualScheduler;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.Query;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Test;

class ControllerAccessTest {
  private static final class SilentController implements ControllerClient {
    int queryCount;

    @Override
    public CompletableFuture<CommandResult> submitCommand(Command command) {
      return new CompletableFuture<>();
    }

    @Override
    public <R> CompletableFuture<R> runQuery(Query<R> query) {
      queryCount++;
      return new CompletableFuture<>();
    }
  }

  @Test
  void refusesCallsWhileTooManyAwaitTheController() {
    var controller = new SilentController();
    var scheduler = new ManualScheduler();
    var access =
        new ControllerAccess(
            0, controller, new LogAccess(null, scheduler), scheduler, Runnable::run);
    var query = new ClusterQuery.ListReassignments();
    for (int index = 0; index < ControllerAccess.MAX_PENDING_CALL_COUNT; index++) {
      assertFalse(access.runQuery(query, 1000).isDone());
    }
    assertInstanceOf(RetriableException.class, access.runQuery(query, 1000).exceptionNow());
    assertEquals(ControllerAccess.MAX_PENDING_CALL_COUNT, controller.queryCount);
    scheduler.runFor(2000);
    assertFalse(access.runQuery(query, 1000).isDone());
  }
}
