package io.tidelog.tools.scenario;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** Summarizes the results that the parts of a scenario wrote. */
@Command(
    name = "report",
    description =
        "Prints the tables of a run, and writes DIR/timeline.svg. The exit code is 1 if a part is missing or failed.")
final class ReportCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      description = "Holds every part's --output, in any subdirectories.")
  private Path directory = Path.of("");

  @Override
  public Integer call() {
    return printReport(new ResultFiles(directory));
  }

  /** Returns the exit code. */
  static int printReport(ResultFiles files) {
    RunResults run = RunResults.readResults(files);
    System.out.print(MarkdownReport.formatReport(run));
    Path plotFile = files.directory().resolve("timeline.svg");
    try {
      Files.writeString(plotFile, TimelinePlot.renderSvg(run));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + plotFile + ": " + e, e);
    }
    return run.listFailures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
