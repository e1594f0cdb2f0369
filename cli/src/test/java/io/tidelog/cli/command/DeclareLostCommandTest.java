package io.tidelog.cli.command;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.QuorumClient.Member;
import io.tidelog.common.Address;
import io.tidelog.controller.mirror.MirrorStatus;
import io.tidelog.controller.raft.RaftProtocol.MemberStatus;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DeclareLostCommandTest {
  @Test
  void namesTheVolumesThatKeepTheLeaderFromStoringADeclaration() {
    assertDoesNotThrow(() -> DeclareLostCommand.requireWritableMirror(createMembers(""), ""));

    OperationException error =
        assertThrows(
            OperationException.class,
            () -> DeclareLostCommand.requireWritableMirror(createMembers("vol-1 is down"), ""));
    assertTrue(error.getMessage().endsWith("vol-1 is down"), error.getMessage());
  }

  private static List<Member> createMembers(String problem) {
    var address = new Address("localhost", 1);
    var mirror =
        new MirrorStatus(
            problem.isEmpty(), false, problem, "", false, false, "", "", false, Set.of());
    var leader = new MemberStatus(1, true, 1, 1, List.of(), true, mirror, List.of(), 3, 0);
    return List.of(
        new Member(0, address, null, "refused", true), new Member(1, address, leader, "", false));
  }
}
