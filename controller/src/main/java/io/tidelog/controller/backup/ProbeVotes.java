package io.tidelog.controller.backup;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Combines the controllers' answers about a bucket probe, since any of them may name a copy. */
public final class ProbeVotes {
  private ProbeVotes() {}

  /** Completes with the answer of a majority, and fails if there is none. */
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
    if (Math.max(missingCount, foundCount) > answers.size() / 2) {
      result.complete(missingCount > foundCount);
    } else if (allDone) {
      result.completeExceptionally(
          new IOException(
              "Of %d controllers, %d found the bucket probe and %d found it missing. Check their object.bucket and object.endpoints"
                  .formatted(answers.size(), foundCount, missingCount)));
    }
  }

  private static long countAnswers(List<CompletableFuture<Boolean>> answers, boolean expected) {
    return answers.stream()
        .filter(answer -> answer.state() == Future.State.SUCCESS && answer.resultNow() == expected)
        .count();
  }
}
