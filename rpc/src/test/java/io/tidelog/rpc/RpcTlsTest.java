package io.tidelog.rpc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.netty.channel.EventLoopGroup;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RpcTlsTest {
  private static final RpcMethod<String, String> ECHO =
      new RpcMethod<>("echo", String.class, String.class);
  private static final String PASSWORD = "password";
  private static final EventLoopGroup GROUP = Transport.createGroup("tls-test", 1);

  @TempDir static Path directory;

  @BeforeAll
  static void createCertificates() throws Exception {
    createCertificate("local", "ip:127.0.0.1");
    createCertificate("other", "dns:other.invalid");
  }

  @AfterAll
  static void closeGroup() {
    Transport.closeGroup(GROUP);
  }

  private static void createCertificate(String name, String subjectName) throws Exception {
    Path storeFile = directory.resolve(name + ".p12");
    assertEquals(
        0,
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-alias",
                name,
                "-dname",
                "CN=" + name,
                "-ext",
                "san=" + subjectName,
                "-keystore",
                storeFile.toString(),
                "-storepass",
                PASSWORD)
            .start()
            .waitFor());
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), PASSWORD.toCharArray());
    writePem(name + ".crt", "CERTIFICATE", store.getCertificate(name).getEncoded());
    writePem(name + ".key", "PRIVATE KEY", store.getKey(name, PASSWORD.toCharArray()).getEncoded());
  }

  private static void writePem(String fileName, String label, byte[] content) throws IOException {
    Files.writeString(
        directory.resolve(fileName),
        "-----BEGIN %s-----%n%s%n-----END %1$s-----%n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content)));
  }

  private static Settings createSettings(String name) {
    return new Settings(
        Map.of(
            "rpc.tls.trust.file",
            directory + "/" + name + ".crt",
            "rpc.tls.certificate.file",
            directory + "/" + name + ".crt",
            "rpc.tls.key.file",
            directory + "/" + name + ".key"));
  }

  private static CompletableFuture<String> callServer(
      Settings serverSettings, Settings clientSettings) {
    var server = new RpcServer(GROUP, serverSettings);
    server.addHandler(ECHO, request -> CompletableFuture.completedFuture(request));
    return new RpcClient(GROUP.next(), clientSettings)
        .callMethod(server.startListening(0), ECHO, "text", 30_000);
  }

  @Test
  void callsTrustedServer() {
    assertEquals("text", callServer(createSettings("local"), createSettings("local")).join());
  }

  @Test
  void reloadsTheCertificateOnceItsKeyMatchesAndTheTrustFile() throws Exception {
    createCertificate("rotated", "ip:127.0.0.1");
    var server = new RpcServer(GROUP, createSettings("rotated"));
    server.addHandler(ECHO, request -> CompletableFuture.completedFuture(request));
    var address = server.startListening(0);
    copyFile("rotated.crt", "trusted.crt");
    var client = new RpcClient(GROUP.next(), createSettings("trusted"));

    copyFile("local.crt", "rotated.crt");
    assertEquals("text", client.callMethod(address, ECHO, "text", 30_000).join());

    copyFile("local.key", "rotated.key");
    client.closeConnection(address);
    RpcTest.assertFails(
        RpcException.Kind.HANDSHAKE_FAILED, client.callMethod(address, ECHO, "text", 30_000));

    copyFile("local.crt", "trusted.crt");
    assertEquals("text", client.callMethod(address, ECHO, "text", 30_000).join());
  }

  private static void copyFile(String sourceName, String targetName) throws IOException {
    Files.write(directory.resolve(targetName), Files.readAllBytes(directory.resolve(sourceName)));
  }

  @Test
  void rejectsUntrustedCertificate() {
    RpcTest.assertFails(
        RpcException.Kind.HANDSHAKE_FAILED,
        callServer(createSettings("local"), createSettings("other")));
  }

  @Test
  void rejectsCertificateOfAnotherHost() {
    RpcTest.assertFails(
        RpcException.Kind.HANDSHAKE_FAILED,
        callServer(createSettings("other"), createSettings("other")));
  }

  @Test
  void rejectsPlaintextServer() {
    RpcTest.assertFails(
        RpcException.Kind.HANDSHAKE_FAILED,
        callServer(new Settings(Map.of()), createSettings("local")));
  }

  @Test
  void refusesPartialConfiguration() {
    assertThrows(
        ConfigurationException.class,
        () ->
            new RpcServer(GROUP, new Settings(Map.of("rpc.tls.trust.file", "trust.pem")))
                .startListening(0));
  }
}
