package io.tidelog.cli.watchdog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cli.local.JavaCommand;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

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

  /** Prints the number of sockets that the holder has, apart from the JVM's own. */
  static final class SocketCountProcess {
    private SocketCountProcess() {}

    public static void main(String[] arguments) throws IOException {
      int initialCount = countSockets(ProcessHandle.current());
      AddressSpaceHolder.startProcess();
      System.out.print(
          countSockets(ProcessHandle.current().children().findAny().orElseThrow()) - initialCount);
    }

    private static int countSockets(ProcessHandle process) throws IOException {
      int socketCount = 0;
      try (var links = Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/fd"))) {
        for (Path link : links) {
          try {
            socketCount += Files.readSymbolicLink(link).toString().startsWith("socket:") ? 1 : 0;
          } catch (NoSuchFileException _) {
            // Another thread of the JVM has closed a file.
          }
        }
      }
      return socketCount;
    }
  }

  /** A copy of the peer or of its listener would keep the connection open without the parent. */
  @Test
  void holdsOnlyItsOwnEndOfTheConnection() throws IOException, InterruptedException {
    List<String> command =
        JavaCommand.createCommand(
            SocketCountProcess.class.getName(), JavaCommand.SHORT_RUN_OPTIONS, List.of());
    assertEquals("1", new ProcessBuilder(command).start().inputReader().readLine());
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
