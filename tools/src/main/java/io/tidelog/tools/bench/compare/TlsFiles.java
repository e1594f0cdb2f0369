package io.tidelog.tools.bench.compare;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/**
 * A self-signed certificate for the loopback address, in PEM files.
 *
 * @param keyStoreFile the key, followed by the certificate
 */
record TlsFiles(Path keyFile, Path certificateFile, Path keyStoreFile, Path clientConfigFile) {
  static TlsFiles createFiles(RunResources resources, List<Integer> cores) throws IOException {
    Path directory = resources.getDirectory();
    var files =
        new TlsFiles(
            directory.resolve("key.pem"),
            directory.resolve("certificate.pem"),
            directory.resolve("keystore.pem"),
            directory.resolve("client.properties"));
    List<String> command = new ArrayList<>(List.of("openssl", "req", "-x509", "-nodes"));
    command.addAll(List.of("-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"));
    command.addAll(
        List.of("-subj", "/CN=localhost", "-addext", "subjectAltName=IP:" + ServerLauncher.HOST));
    command.addAll(
        List.of("-keyout", files.keyFile.toString(), "-out", files.certificateFile.toString()));
    resources.startProcess("openssl", cores, command).waitForSuccess();
    Files.writeString(
        files.keyStoreFile,
        Files.readString(files.keyFile) + Files.readString(files.certificateFile));
    var properties = new Properties();
    properties.putAll(Map.of("security.protocol", "SSL", "ssl.truststore.type", "PEM"));
    properties.setProperty("ssl.truststore.location", files.certificateFile.toString());
    try (Writer writer = Files.newBufferedWriter(files.clientConfigFile)) {
      properties.store(writer, null);
    }
    return files;
  }

  /** Returns the options with which {@code tidelog bench} trusts the certificate. */
  List<String> listClientOptions() {
    return List.of(
        "--client-config=" + clientConfigFile,
        "--librdkafka-config=security.protocol=ssl",
        "--librdkafka-config=ssl.ca.location=" + certificateFile);
  }
}
