package io.tidelog.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.metadata.protocol.CommandResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommandRetriesTest {
  private final List<String> events = new ArrayList<>();

  @Test
  void submitsNothingAfterAFailedCheck() {
    assertThrows(
        OperationException.class,
        () ->
            CommandRetries.retryCommand(
                this::refuseCommand, Duration.ofMinutes(1), this::failSecondCheck, _ -> {}));

    assertEquals(List.of("attempt", "check", "attempt", "check"), events);
  }

  private CommandResult refuseCommand() {
    events.add("attempt");
    return new CommandResult(CommandResult.Status.UNAVAILABLE, "", 0, 0, List.of());
  }

  private void failSecondCheck() {
    boolean fails = events.contains("check");
    events.add("check");
    if (fails) {
      throw new OperationException("The volume exists");
    }
  }
}
