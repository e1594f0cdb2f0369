package io.tidelog.cli.watchdog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cli.local.JavaCommand;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.RepeatedTest;

class AddressSpaceHolderTest {
  /** Starts the holder while another thread requests safepoints, whose polls raise SIGSEGV. */
  static final class SafepointProcess {
    private SafepointProcess() {}

    public static void main(String[] arguments) {
      Thread.ofPlatform().daemon().start(SafepointProcess::requestSafepoints);
      AddressSpaceHolder.startProcess();
    }

    private static void requestSafepoints() {
      for (int index = 0; index < 2_000; index++) {
        var _ = Thread.getAllStackTraces();
        LockSupport.parkNanos(100_000);
      }
    }
  }

  /**
   * The holder inherits the output's pipe, so the end of the output shows that it has exited too.
   */
  @RepeatedTest(3)
  void startsDuringSafepointsAndEndsWithItsParent() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                JavaCommand.createCommand(
                    SafepointProcess.class.getName(), JavaCommand.SHORT_RUN_OPTIONS, List.of()))
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertEquals(0, process.waitFor(), output);
  }
}
