package io.tidelog.system.console;

import static io.tidelog.system.CommandRun.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tidelog.cli.config.Role;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster on another address than the default, with TLS for RPC and the console. */
class SecureSetupTest {
  private static final String HOST = "127.0.0.2";

  @AutoClose private final TestCluster cluster = TestCluster.reserveCluster();
  @TempDir Path directory;

  @Test
  void replacesItsCertificatesAndItsSecretUnderLoad() throws Exception {
    X509Bundle firstCertificate = createCertificate("first");
    installCertificate(firstCertificate, "");
    Files.writeString(directory.resolve("old-secret"), UUID.randomUUID() + "\n");
    Files.writeString(directory.resolve("new-secret"), UUID.randomUUID() + "\n");
    runUp(
        "--brokers=2",
        "--set=bind.host=" + HOST,
        "--set=flush.interval.ms=1s",
        "--set=http.tls.enabled=true",
        formatFileOption("cluster.secret.file", "old-secret"),
        formatFileOption("rpc.tls.trust.file", "trust.pem"),
        formatFileOption("rpc.tls.certificate.file", "certificate.pem"),
        formatFileOption("rpc.tls.key.file", "key.pem"));
    assertEquals(HOST + ":" + cluster.getBasePort(), cluster.getBootstrap());
    Path dataDirectory = cluster.getCluster().getNode(Role.CONTROLLER, 0).getDataDirectory();
    assertEquals(
        "rwx------", PosixFilePermissions.toString(Files.getPosixFilePermissions(dataDirectory)));

    var topic = new VerifiedTopic(cluster.getBootstrap(), "telemetry", 4);
    try (var _ = topic.startLoad(Duration.ofMillis(10))) {
      X509Bundle secondCertificate = createCertificate("second");
      installCertificate(secondCertificate, firstCertificate.getCertificatePEM());
      installCertificate(secondCertificate, "");
      runCommand(0, "status", "--check", "--dir", cluster.getDirectory());

      runUp(
          formatFileOption("cluster.secret.file", "new-secret"),
          formatFileOption("cluster.previous.secret.file", "old-secret"));
      restartNodes();
      runUp("--unset=cluster.previous.secret");
      restartNodes();
      topic.waitForAcknowledgements(50);
    }
    topic.verifyRecords();
    runCommand(
            1,
            "status",
            "--controllers=" + cluster.getCluster().getClientEntries().get("controller.addresses"),
            formatFileOption("rpc.tls.trust.file", "trust.pem"),
            formatFileOption("cluster.secret.file", "old-secret"))
        .assertErrorContains("another cluster.secret");

    String link = runCommand(0, "console", "--dir", cluster.getDirectory()).getOutput().strip();
    assertTrue(link.startsWith("https://" + HOST));
    try (var browser = new Browser()) {
      browser.openPage(link);
      browser.waitForText("#health", "healthy");
      assertEquals(List.of(), browser.listErrors());
    }
  }

  private void runUp(String... options) {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.add("--detach");
    runCommand(0, cluster.createUpArguments(arguments.toArray()));
  }

  private void restartNodes() {
    for (Role role : List.of(Role.VOLUME_SERVICE, Role.CONTROLLER, Role.BROKER)) {
      runCommand(0, "restart", role, "--all", "--dir", cluster.getDirectory());
    }
  }

  private String formatFileOption(String key, String fileName) {
    return "--set=" + key + "=" + directory.resolve(fileName);
  }

  private void installCertificate(X509Bundle bundle, String otherTrustedPem) throws Exception {
    Files.writeString(directory.resolve("trust.pem"), bundle.getCertificatePEM() + otherTrustedPem);
    Files.writeString(directory.resolve("certificate.pem"), bundle.getCertificatePEM());
    Files.writeString(directory.resolve("key.pem"), bundle.getPrivateKeyPEM());
  }

  private static X509Bundle createCertificate(String name) throws Exception {
    return new CertificateBuilder()
        .subject("CN=" + name)
        .setIsCertificateAuthority(true)
        .addSanIpAddress(HOST)
        .buildSelfSigned();
  }
}
