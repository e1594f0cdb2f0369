package io.tidelog.system.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidelog.system.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.console.ConsoleLauncher;

/** Runs suites in a QEMU guest, against the kernel's own iSCSI and NVMe/TCP targets. */
class LinuxDeviceTest {
  static final String GUEST_PROPERTY = "tidelog.guest";

  @ParameterizedTest
  @ValueSource(strings = {"iscsi", "nvme"})
  void satisfiesTheContract(String transport) throws Exception {
    runInGuest(transport, GuestContractSuite.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"iscsi", "nvme"})
  @EnabledIfSystemProperty(
      named = "guest.takeover",
      matches = "true",
      disabledReason = "A cluster takes minutes under emulation")
  void takesOverFromAPausedBroker(String transport) throws Exception {
    runInGuest(transport, GuestTakeoverSuite.class);
  }

  private static void runInGuest(String transport, Class<?> suite) throws Exception {
    Programs.requirePrecondition(
        Files.exists(Path.of("../.tools/qemu")),
        "QEMU is missing; .ci/install-storage installs it");
    String kernel = transport.equals("nvme") ? "../.tools/nvme-kernel" : "../.tools/qemu";
    assumeTrue(Files.exists(Path.of(kernel)), ".ci/install-nvme-kernel installs the NVMe target");
    String javaHome = System.getProperty("java.home");
    Path logFile = Path.of("target", suite.getSimpleName() + "-" + transport + ".log");
    var builder =
        new ProcessBuilder(
            "src/test/guest/run",
            transport,
            kernel,
            javaHome + "/bin/java",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "--enable-native-access=ALL-UNNAMED",
            "-D" + GUEST_PROPERTY + "=true",
            "-cp",
            System.getProperty("java.class.path"),
            ConsoleLauncher.class.getName(),
            "execute",
            "--fail-if-no-tests",
            "--disable-ansi-colors",
            "--select-class=" + suite.getName());
    builder
        .environment()
        .putAll(
            Map.of(
                "JAVA_HOME", javaHome, "MAVEN_REPOSITORY", System.getProperty("localRepository")));

    int exitCode =
        builder.redirectErrorStream(true).redirectOutput(logFile.toFile()).start().waitFor();

    assertEquals(0, exitCode, Files.readString(logFile));
  }
}
