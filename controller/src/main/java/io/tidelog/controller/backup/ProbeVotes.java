package io.tidelog.controller.backup;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Combines the controllers' answers about a bucket probe, since any of them may name a copy. */
public final class ProbeVotes {
  private ProbeVotes() {}

  /**
   * Completes with the answer of a majority, or else with that of most controllers that have
   * answered. Fails at a tie.
   */
  public static CompletableFuture<Boolean> combineAnswers(
      List<CompletableFuture<Boolean>> answers) {
    var result = new CompletableFuture<Boolean>();
    for (CompletableFuture<Boolean> answer : answers) {
      var _ = answer.whenComplete((_, _) -> evaluateAnswers(answers, result));
    }
    return result;
  }

  private static void evaluateAnswers(
      List<CompletableFuture<Boolean>> answers, CompletableFuture<Boolean> result) {
    boolean allDone = answers.stream().allMatch(CompletableFuture::isDone);
    long missingCount = countAnswers(answers, true);
    long foundCount = countAnswers(answers, false);
    if (Math.max(missingCount, foundCount) > answers.size() / 2
        || (allDone && missingCount != foundCount)) {
      result.complete(missingCount > foundCount);
    } else if (allDone) {
      result.completeExceptionally(
          new IOException(
              "%d controllers found the bucket probe, and %d did not. Check their object.bucket and object.endpoints"
                  .formatted(foundCount, missingCount)));
    }
  }

  private static long countAnswers(List<CompletableFuture<Boolean>> answers, boolean expected) {
    return answers.stream()
        .filter(answer -> answer.state() == Future.State.SUCCESS && answer.resultNow() == expected)
        .count();
  }
}
