package io.tidelog.cli.history;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.common.Completions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;

/** Groups the commands that examine the bucket. */
@Command(
    name = "history",
    description = "Examines the part of the log that is in the object store. Changes nothing.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {ListObjectsCommand.class, InspectObjectCommand.class, VerifyIndexCommand.class})
public final class HistoryCommands {
  static final int REQUEST_CONCURRENCY = 32;

  /** Returns the result of object store requests, or throws an OperationException. */
  static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw new OperationException(
          "The request failed: " + Completions.unwrapFailure(e).getMessage());
    }
  }

  /** Prints {@code problems}, and throws an OperationException unless {@code problemCount} is 0. */
  static void reportProblems(List<String> problems, long problemCount) {
    problems.forEach(problem -> System.out.println("Problem: " + problem));
    if (problemCount > 0) {
      throw new OperationException("Problems found: " + problemCount + ".");
    }
    System.out.println("No problems found.");
  }
}
