package io.tidelog.cli.quorum;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.QuorumClient;
import io.tidelog.cli.admin.QuorumClient.Member;
import io.tidelog.cli.command.TargetOptions;
import io.tidelog.controller.raft.RaftProtocol.MemberStatus;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Declares the disks of restarted controllers current, where a peer or the mirror cannot confirm
 * it.
 */
@Command(
    name = "open-gate",
    description = {
      "Lets restarted controllers continue without a controller that is down, without a lost mirror, or at new addresses.",
      "Safe only if their disks are neither replaced nor rolled back, and are no copies from a running cluster."
    })
final class OpenGateCommand implements Runnable {
  @Option(names = "--confirm", description = "Opens the gates. Without it, they are only listed.")
  private boolean confirmed;

  @Option(
      names = "--force",
      description =
          "Replaces a lost mirror although the storage lists no other volume of this cluster.")
  private boolean forced;

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    try (var client = new QuorumClient(target.loadSettings())) {
      List<Member> members = client.describeMembers();
      List<MemberStatus> running =
          members.stream().map(Member::status).filter(Objects::nonNull).toList();
      int majorityCount = members.size() / 2 + 1;
      if (running.size() < majorityCount) {
        throw new OperationException(
            "A quorum needs %d running controllers, but %d answered."
                .formatted(majorityCount, running.size()));
      }
      List<Integer> waitingIds =
          running.stream()
              .filter(
                  status ->
                      !status.awaitedPeerIds().isEmpty()
                          || status.mirror().volumeMissing()
                          || status.mirror().addressesUnconfirmed())
              .map(MemberStatus::nodeId)
              .toList();
      if (waitingIds.isEmpty()) {
        System.out.println("No recovery gate is closed.");
      } else if (confirmed) {
        if (!forced && running.stream().anyMatch(status -> status.mirror().storageUnverified())) {
          throw new OperationException(
              "The storage that lacks the mirror lists no other volume of this cluster. Check the leader's volume.* settings, and that its data.directory is no copy from a running cluster. If every volume is lost, add --force.");
        }
        waitingIds.forEach(nodeId -> openGate(client, nodeId));
      } else {
        System.out.printf(
            "The gates of controllers %s are closed. If one of them has an empty or an older disk, opening can lose committed state.%nNothing was changed. Add --confirm to open them.%n",
            waitingIds);
      }
    }
  }

  private static void openGate(QuorumClient client, int nodeId) {
    Member member = client.openGate(nodeId);
    MemberStatus status = member.status();
    if (status == null || !status.awaitedPeerIds().isEmpty()) {
      throw new OperationException(
          "Cannot open the gate of controller %d: %s"
              .formatted(
                  nodeId, status == null ? member.error() : "it reaches no other controller"));
    }
    System.out.println("Opened the gate of controller " + nodeId + ".");
  }
}
