package io.tidelog.cli.quorum;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.admin.QuorumClient;
import io.tidelog.cli.admin.QuorumClient.Member;
import io.tidelog.cli.command.TargetOptions;
import io.tidelog.cli.command.TimeoutOption;
import io.tidelog.controller.raft.RaftProtocol.MemberStatus;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows whether a controller may be stopped. */
@Command(
    name = "status",
    description = "Prints each controller's role. Fails unless all have caught up with a leader.")
final class QuorumStatusCommand implements Runnable {
  @Option(names = "--wait", description = "First waits until all controllers have caught up.")
  private boolean waits;

  @Mixin private TargetOptions target = new TargetOptions();
  @Mixin private TimeoutOption timeoutOption = new TimeoutOption();

  @Override
  public void run() {
    try (var client = new QuorumClient(target.loadSettings())) {
      if (waits) {
        Polling.waitUntil(
            "every controller has caught up",
            timeoutOption.getTimeout(),
            () -> isHealthy(client.describeMembers()));
      }
      List<Member> members = client.describeMembers();
      members.forEach(
          member ->
              System.out.printf(
                  "Controller %d at %s: %s%n",
                  member.nodeId(), member.address(), formatState(member)));
      QuorumClient.requireAllMembers(members);
      if (!isHealthy(members)) {
        throw new OperationException("Not every controller has caught up. Stop no other one.");
      }
    }
  }

  private static boolean isHealthy(List<Member> members) {
    return members.stream()
        .map(Member::status)
        .allMatch(
            status ->
                status != null
                    && status.caughtUp()
                    && !status.mirror().starting()
                    && status.mirror().problem().isEmpty());
  }

  private static String formatState(Member member) {
    MemberStatus status = member.status();
    if (status == null) {
      return "unreachable (" + member.error() + ")";
    }
    if (!status.awaitedPeerIds().isEmpty() && !status.foreignPeerIds().isEmpty()) {
      return "its data.directory belongs to another cluster than that of controllers "
          + status.foreignPeerIds();
    }
    if (!status.awaitedPeerIds().isEmpty()) {
      return "its recovery gate waits for controllers " + status.awaitedPeerIds();
    }
    if (!status.mirror().problem().isEmpty()) {
      return "elected, but cannot serve. " + status.mirror().problem();
    }
    if (status.mirror().starting()) {
      return "elected, but does not serve yet";
    }
    String bucketProblem = status.mirror().bucketProblem();
    return "%s, term %d, applied index %d%s"
        .formatted(
            status.leader() ? "leader" : status.caughtUp() ? "follower" : "not caught up",
            status.term(),
            status.appliedIndex(),
            bucketProblem.isEmpty() ? "" : ". It stores no backup: " + bucketProblem);
  }
}
