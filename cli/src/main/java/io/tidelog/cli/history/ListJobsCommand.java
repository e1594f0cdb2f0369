package io.tidelog.cli.history;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.command.TargetOptions;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reports the maintenance jobs that need an operator. */
@Command(
    name = "jobs",
    description = "Prints the maintenance jobs that are skipped or keep failing.")
final class ListJobsCommand implements Runnable {
  @Option(names = "--retry", description = "Makes those jobs due again at once.")
  private boolean retries;

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    try (var admin = new ClusterAdmin(target.loadRunningClusterSettings())) {
      List<String> problems = admin.runQuery(new HistoryQuery.ListJobProblems()).problems();
      if (retries) {
        var _ =
            HistoryCommands.awaitResult(
                admin
                    .getClient()
                    .submitCommand(new HistoryCommand.RetryJobs(), ClusterAdmin.COMMAND_LINE_USER));
        System.out.println("Jobs that will run again: " + problems.size() + ".");
      } else {
        HistoryCommands.reportProblems(problems, problems.size());
      }
    }
  }
}
