package io.tidelog.cli.history;

import io.tidelog.cli.command.TargetOptions;
import io.tidelog.common.settings.Settings;
import io.tidelog.history.repair.IndexRepair;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Rebuilds the damaged parts of the index. */
@Command(
    name = "repair",
    description =
        "Rebuilds damaged or missing index pages and usage tables from the data objects. The cluster may be under load.")
final class RepairIndexCommand implements Runnable {
  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    Settings settings = target.loadRunningClusterSettings();
    HistoryCommands.requireOriginalBucket(settings);
    IndexRepair.Report report = HistoryCommands.runWithContext(settings, IndexRepair::repairIndex);
    report.repairedKeys().forEach(key -> System.out.println("Rebuilt " + key + "."));
    HistoryCommands.reportProblems(report.problems(), report.problems().size());
  }
}
