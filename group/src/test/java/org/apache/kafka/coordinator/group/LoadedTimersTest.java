package org.apache.kafka.coordinator.group;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class LoadedTimersTest {
  static final String WRITE_TIMER_KEY = "store-loaded-timers";

  private final ShardFixture fixture = new ShardFixture();
  private final ClassicGroupClient client = new ClassicGroupClient(fixture);

  @Test
  void storesADepartedMemberAsExpiredUntilTheRebalanceEnds() {
    client.loadGroup("a", "b");

    client.leaveGroup("b");
    fixture.runTimer(WRITE_TIMER_KEY);
    var message =
        assertInstanceOf(LoadedTimersMessage.class, fixture.records.getLast().value().message());
    assertEquals(List.of(Integer.MAX_VALUE), List.copyOf(message.elapsedMsByKeyHash().values()));

    int generationId = client.joinGroup("a", "a", "range").resultNow().generationId();
    assertEquals(Errors.NONE, client.syncGroup("a", generationId, "range"));
    fixture.runTimer(WRITE_TIMER_KEY);
    assertInstanceOf(LoadedTimersMessage.class, fixture.records.getLast().key());
    assertNull(fixture.records.getLast().value());
  }

  @Test
  void storesNoTimerForAnUnknownMemberOrTheLastOne() {
    client.loadGroup("a");

    for (String memberId : List.of("unknown", "a")) {
      client.leaveGroup(memberId);
      fixture.runTimer(WRITE_TIMER_KEY);
    }

    assertEquals(
        0,
        fixture.records.stream()
            .filter(record -> record.key() instanceof LoadedTimersMessage)
            .count());
  }
}
