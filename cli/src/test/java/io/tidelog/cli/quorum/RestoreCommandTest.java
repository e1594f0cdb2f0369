package io.tidelog.cli.quorum;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.QuorumClient.Member;
import io.tidelog.common.Address;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreCommandTest {
  private static final Address ADDRESS = new Address("127.0.0.1", 1);
  private static final Member STOPPED = new Member(0, ADDRESS, null, "refused", true);
  private static final Member PAUSED = new Member(1, ADDRESS, null, "no response", false);

  @Test
  void refusesBesideAControllerThatAcceptsConnectionsAndDoesNotAnswer() {
    String message =
        assertThrows(
                OperationException.class,
                () -> RestoreCommand.requireStoppedMembers(() -> List.of(STOPPED, PAUSED), false))
            .getMessage();

    assertTrue(message.startsWith("Cannot tell whether controller 1 "), message);
    assertDoesNotThrow(() -> RestoreCommand.requireStoppedMembers(() -> List.of(PAUSED), true));
  }

  @Test
  void repeatsTheCallsAfterATimeout() {
    Iterator<List<Member>> attempts = List.of(List.of(PAUSED), List.of(STOPPED)).iterator();

    RestoreCommand.requireStoppedMembers(attempts::next, false);

    assertFalse(attempts.hasNext());
  }
}
