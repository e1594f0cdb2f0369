package io.tidelog.broker.security;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.protocol.TopicCommand;
import java.util.List;
import org.apache.kafka.common.metadata.UserScramCredentialRecord;
import org.junit.jupiter.api.Test;

class UserIdsTest {
  private static final String USER = "alice";
  private static final UserIds NO_USERS = new UserIds(List.of());
  private static final UserIds USER_WITHOUT_ID = new UserIds(List.of(createCredential(1)));

  @Test
  void detectsADeletionWithoutTheStateBetweenItAndTheNextCreation() {
    for (UserIds former : List.of(replaceCredential(NO_USERS, 1), USER_WITHOUT_ID)) {
      assertTrue(NO_USERS.isDeleted(USER, former.getIds(USER)));
      assertTrue(replaceCredential(NO_USERS, 1).isDeleted(USER, former.getIds(USER)));
    }
  }

  @Test
  void keepsTheUserThroughAChangeOfPasswordOrMechanism() {
    for (UserIds former : List.of(replaceCredential(NO_USERS, 1), USER_WITHOUT_ID)) {
      assertFalse(replaceCredential(former, 1).isDeleted(USER, former.getIds(USER)));
      assertFalse(replaceCredential(former, 2).isDeleted(USER, former.getIds(USER)));
    }
  }

  @Test
  void keepsTheUserIfAnEarlierReleaseChangesItsPassword() {
    assertFalse(USER_WITHOUT_ID.isDeleted(USER, replaceCredential(NO_USERS, 1).getIds(USER)));
  }

  /** Returns the state in which the new credential is the only one, read from its stored form. */
  private static UserIds replaceCredential(UserIds former, int mechanism) {
    var updates = List.of(createCredential(mechanism));
    former.assignIds(updates);
    var command = (TopicCommand.UpdateEntries) Credentials.FORMAT.buildCommand(updates, List.of());
    return new UserIds(Credentials.FORMAT.readRecords(command.updates()));
  }

  private static UserScramCredentialRecord createCredential(int mechanism) {
    return new UserScramCredentialRecord().setName(USER).setMechanism((byte) mechanism);
  }
}
