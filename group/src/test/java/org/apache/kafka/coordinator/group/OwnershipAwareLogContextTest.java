package org.apache.kafka.coordinator.group;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.Logger;
import org.slf4j.event.EventRecordingLogger;
import org.slf4j.event.Level;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.SubstituteLogger;

class OwnershipAwareLogContextTest {
  @ParameterizedTest
  @CsvSource({
    "NOT_COORDINATOR, DEBUG",
    "COORDINATOR_LOAD_IN_PROGRESS, DEBUG",
    "UNKNOWN_SERVER_ERROR, ERROR"
  })
  void lowersOnlyTheErrorsOfAMove(Errors error, Level expectedLevel) {
    var events = new ArrayDeque<SubstituteLoggingEvent>();
    var recordingContext =
        new LogContext() {
          @Override
          public Logger logger(Class<?> loggingClass) {
            return new EventRecordingLogger(new SubstituteLogger("test", events, false), events);
          }
        };

    new OwnershipAwareLogContext(recordingContext)
        .logger(GroupCoordinatorService.class)
        .error("Could not delete offsets for {} due to: {}.", "topic", "reason", error.exception());

    SubstituteLoggingEvent event = events.getFirst();
    assertEquals(expectedLevel, event.getLevel());
    assertEquals(List.of("topic", "reason"), event.getArguments());
    assertEquals(error.exception(), event.getThrowable());
  }
}
