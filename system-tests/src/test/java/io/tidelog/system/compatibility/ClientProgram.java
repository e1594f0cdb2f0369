package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.buildJavaCommand;

import io.tidelog.system.CommandRun;
import io.tidelog.system.Programs;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The programs of {@link ClientMatrixTest}. A producer sends each line of its input as a record,
 * and exits with 0 once all are acknowledged. A consumer joins the group with the topic's name,
 * prints "PARTITION OFFSET VALUE" for each record, commits periodically, and runs until it is
 * killed.
 */
enum ClientProgram {
  JAVA_2_8(true),
  JAVA_CURRENT(true),
  JAVA_CURRENT_KIP_848(true),
  KCAT(true),
  LIBRDKAFKA(true),
  LIBRDKAFKA_KIP_848(true),
  KAFKAJS(false),
  KAFKA_PYTHON(false);

  private static final Path TOOLS = Path.of("..", ".tools").toAbsolutePath().normalize();
  static final Path PYTHON = TOOLS.resolve("python/bin/python");
  static final Path NODE_MODULES = TOOLS.resolve("node_modules");
  static final Path PLATFORMATIC = TOOLS.resolve("platformatic");
  static final Path SCRIPTS = Path.of("src/test/resources/clients");

  private final boolean idempotent;

  ClientProgram(boolean idempotent) {
    this.idempotent = idempotent;
  }

  boolean isIdempotent() {
    return idempotent;
  }

  /** {@code .ci/install-clients} installs the Python and Node.js clients. */
  boolean isInstalled() {
    return switch (this) {
      case JAVA_2_8, JAVA_CURRENT, JAVA_CURRENT_KIP_848 -> true;
      case KCAT -> Programs.findProgram("kcat").isPresent();
      case LIBRDKAFKA, LIBRDKAFKA_KIP_848, KAFKA_PYTHON -> Files.exists(PYTHON);
      case KAFKAJS -> Files.exists(NODE_MODULES.resolve("kafkajs"));
    };
  }

  /** {@code mode} is "produce" or "consume". */
  CommandRun startProgram(String mode, String bootstrap) {
    String protocol = name().endsWith("KIP_848") ? "consumer" : "classic";
    // Without a flush, Java 4.4 can send EndTxn ahead of the records; see
    // docs/reference/compatibility.md.
    List<String> javaArguments =
        List.of(protocol, mode, bootstrap, name(), String.valueOf(this != JAVA_2_8));
    var builder =
        new ProcessBuilder(
            switch (this) {
              case JAVA_2_8 ->
                  buildJavaCommand(
                      "target/old-client/kafka-clients-2.8.2.jar" + File.pathSeparator,
                      JavaClientMain.class.getName(),
                      javaArguments);
              case JAVA_CURRENT, JAVA_CURRENT_KIP_848 ->
                  buildJavaCommand("", JavaClientMain.class.getName(), javaArguments);
              // Without -E, kcat exits when all of its connections happen to be down.
              case KCAT ->
                  mode.equals("produce")
                      ? List.of(
                          "kcat",
                          "-E",
                          "-b",
                          bootstrap,
                          "-P",
                          "-t",
                          name(),
                          "-X",
                          "enable.idempotence=true",
                          "-X",
                          "sticky.partitioning.linger.ms=0")
                      : List.of(
                          "kcat",
                          "-E",
                          "-b",
                          bootstrap,
                          "-u",
                          "-f",
                          "%p %o %s\\n",
                          "-X",
                          "auto.offset.reset=earliest",
                          "-G",
                          name(),
                          name());
              case LIBRDKAFKA, LIBRDKAFKA_KIP_848 ->
                  List.of(
                      PYTHON.toString(),
                      SCRIPTS.resolve("confluent_kafka_client.py").toString(),
                      protocol,
                      mode,
                      bootstrap,
                      name());
              case KAFKA_PYTHON ->
                  List.of(
                      PYTHON.toString(),
                      SCRIPTS.resolve("kafka_python_client.py").toString(),
                      mode,
                      bootstrap,
                      name());
              case KAFKAJS ->
                  List.of(
                      "node",
                      SCRIPTS.resolve("kafkajs_client.js").toString(),
                      mode,
                      bootstrap,
                      name());
            });
    builder.environment().put("NODE_PATH", NODE_MODULES.toString());
    return CommandRun.startCommand(builder);
  }
}
