package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.system.CommandRun;
import io.tidelog.system.Programs;
import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.TransactionState;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A librdkafka producer that could not reach its coordinator until its transaction timed out. */
class LibrdkafkaTimeoutTest {
  @AutoClose private static final KafkaFixture FIXTURE = new KafkaFixture();

  @ParameterizedTest
  @ValueSource(strings = {"produce", "produce-again", "offsets"})
  void abortsAndContinuesAfterTheTimeout(String call) throws IOException {
    assertContinuesAfter(call);
  }

  @Test
  @ExpectedFailure(bug = "ledger-5")
  void abortsAndContinuesAfterALateCommit() throws IOException {
    assertContinuesAfter("commit");
  }

  @Test
  void fencesALateCommit() throws IOException {
    String error = runAfterTimeout("fenced-commit", 1);
    assertTrue(error.contains("_FENCED"), error);
  }

  @Test
  void fencesASendIfAnotherInstanceFollowedTheTimeout() throws IOException {
    String call = "produce-replaced";
    String error =
        runAfterTimeout(
            call, 1, () -> getResult(FIXTURE.getAdmin().fenceProducers(List.of(call)).all()));
    assertTrue(error.contains("_FENCED") && error.contains("ProduceRequest"), error);
  }

  private static void assertContinuesAfter(String call) throws IOException {
    var _ = runAfterTimeout(call, 0);
    assertEquals(List.of("committed"), FIXTURE.readCommittedValues(call));
  }

  private static String runAfterTimeout(String call, int expectedExitCode) throws IOException {
    return runAfterTimeout(call, expectedExitCode, () -> {});
  }

  /** Returns the client's error output. */
  private static String runAfterTimeout(String call, int expectedExitCode, Runnable beforeCall)
      throws IOException {
    Path python = Path.of("../.tools/python/bin/python");
    Programs.requirePrecondition(Files.exists(python), "Run .ci/install-clients");
    FIXTURE.createTopic(call, 2);
    try (var client =
        CommandRun.startCommand(
            new ProcessBuilder(
                python.toString(),
                ClientProgram.SCRIPTS.resolve("exceed_transaction_timeout.py").toString(),
                FIXTURE.getBootstrap(),
                call))) {
      client.waitForOutput("open");
      TestCluster.waitUntil(
          "the transaction has timed out",
          () ->
              getResult(FIXTURE.getAdmin().describeTransactions(List.of(call)).description(call))
                      .state()
                  == TransactionState.COMPLETE_ABORT);
      beforeCall.run();

      client.getProcess().outputWriter().append(call + "\n").flush();

      return client.assertExitCode(expectedExitCode).getError();
    }
  }
}
