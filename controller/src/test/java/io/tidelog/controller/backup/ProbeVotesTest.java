package io.tidelog.controller.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProbeVotesTest {
  @ParameterizedTest
  @CsvSource({
    "false true true, true",
    "true false false, false",
    "false false pending, false",
    "false failed pending, pending",
    "false failed failed, failed",
    "false false failed, false",
    "false true failed, failed",
    "failed, failed"
  })
  void followsOnlyAMajority(String answers, String expected) {
    var result =
        ProbeVotes.combineAnswers(
            Arrays.stream(answers.split(" ", -1)).map(ProbeVotesTest::createAnswer).toList());

    assertEquals(
        expected,
        result
            .handle((missing, error) -> error == null ? missing.toString() : "failed")
            .getNow("pending"));
  }

  private static CompletableFuture<Boolean> createAnswer(String answer) {
    return switch (answer) {
      case "pending" -> new CompletableFuture<>();
      case "failed" -> CompletableFuture.failedFuture(new IOException());
      default -> CompletableFuture.completedFuture(Boolean.valueOf(answer));
    };
  }
}
