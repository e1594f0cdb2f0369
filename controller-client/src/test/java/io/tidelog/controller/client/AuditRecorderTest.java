package io.tidelog.controller.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Actor;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.protocol.AuditCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.Query;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AuditRecorderTest implements ControllerClient {
  private final List<List<AuditEvent>> batches = new ArrayList<>();
  private final ArrayDeque<Runnable> delayedTasks = new ArrayDeque<>();
  private final AuditRecorder recorder = new AuditRecorder(this, delayedTasks::add);
  private CompletableFuture<CommandResult> response = new CompletableFuture<>();

  @Test
  void countsAFloodOfRefusalsInOneSmallBatch() {
    for (int index = 0; index < 100_000; index++) {
      recorder.recordEvent(createEvent(AuditEvent.Category.REFUSED_LOGIN, "host-" + index % 1000));
    }
    assertEquals(List.of(), batches);
    assertEquals(1, delayedTasks.size());
    delayedTasks.remove().run();

    assertEquals(AuditRecorder.MAX_PENDING_OTHER_COUNT + 1, batches.getFirst().size());
    assertEquals(100, batches.getFirst().getFirst().count());
    assertEquals(100_000, batches.getFirst().stream().mapToInt(AuditEvent::count).sum());
  }

  @Test
  void sendsABoundedNumberOfBatchesForAFloodOfChanges() {
    long startNs = System.nanoTime();
    var stored = new CommandResult(CommandResult.Status.OK, "", 1, 0, List.of());
    for (int index = 0; index < 100_000; index++) {
      recorder.recordEvent(createEvent(AuditEvent.Category.CHANGE, "host-" + index));
      response.complete(stored);
    }
    delayedTasks.remove().run();

    long elapsedSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs);
    assertTrue(
        batches.size() <= AuditRecorder.MAX_PENDING_CHANGE_COUNT + elapsedSeconds + 2,
        "batchCount=" + batches.size());
    assertEquals(100_000, batches.stream().flatMap(List::stream).mapToInt(AuditEvent::count).sum());
  }

  @Test
  void sendsAChangeOnceThePreviousBatchIsStored() {
    AuditEvent first = createEvent(AuditEvent.Category.CHANGE, "first");
    AuditEvent second = createEvent(AuditEvent.Category.CHANGE, "second");
    recorder.recordEvent(first);
    recorder.recordEvent(second);
    assertEquals(List.of(List.of(first)), batches);

    response.complete(new CommandResult(CommandResult.Status.OK, "", 1, 0, List.of()));
    assertEquals(List.of(List.of(first), List.of(second)), batches);
  }

  @Override
  public CompletableFuture<CommandResult> submitCommand(Command command) {
    batches.add(((AuditCommand.RecordEvents) command).events());
    response = new CompletableFuture<>();
    return response;
  }

  @Override
  public <R> CompletableFuture<R> runQuery(Query<R> query) {
    throw new UnsupportedOperationException();
  }

  private static AuditEvent createEvent(AuditEvent.Category category, String address) {
    return new AuditEvent(
        category,
        new Actor("Unknown", address, ""),
        new AuditEvent.Change("Action", "resource", null, null));
  }
}
