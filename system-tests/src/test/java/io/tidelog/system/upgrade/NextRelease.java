package io.tidelog.system.upgrade;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cli.TidelogCommand;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.tools.ToolProvider;

/**
 * The current code with the changes that a later release may make: every stored and RPC record has
 * another component, RPC has another version, and one command needs the next feature level.
 */
final class NextRelease {
  private final Path directory;
  private final List<String> compilerArguments = new ArrayList<>();

  NextRelease(Path directory) throws IOException {
    this.directory = directory;
    int level = FeatureLevel.getSupportedLevel() + 1;
    patchSource("common", "codec/FeatureLevel", "return \\d+;", "return " + level + ";");
    patchSource(
        "common",
        "codec/ComponentsCodec",
        "encoder.requireLevel\\(requiredLevel\\);",
        "$0 encoder.writeField(components.size() + 1, ScalarCodec.LONG, 1L);");
    patchSource("rpc", "Handshake", "(new VersionRange\\(\\d+, \\d+)", "$1 + 1");
    patchSource(
        "metadata",
        "protocol/TopicCommand",
        "record CreatePartitions",
        "@io.tidelog.common.codec.Since(" + level + ") $0");
    compilerArguments.addAll(List.of("-proc:none", "-d", directory.toString()));
    assertEquals(
        0,
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, compilerArguments.toArray(String[]::new)));
  }

  /** Runs this release's {@code tidelog}. The nodes that it starts run this release too. */
  @CanIgnoreReturnValue
  CommandRun runCommand(int expectedExitCode, Object... arguments) {
    List<String> command =
        KafkaClients.buildJavaCommand(
            directory + File.pathSeparator,
            TidelogCommand.class.getName(),
            Arrays.stream(arguments).map(Object::toString).toList());
    return CommandRun.startCommand(new ProcessBuilder(command)).assertExitCode(expectedExitCode);
  }

  private void patchSource(String module, String className, String pattern, String replacement)
      throws IOException {
    Path file = Path.of("..", module, "src/main/java/io/tidelog", module, className + ".java");
    String source = Files.readString(file);
    String patchedSource = source.replaceFirst(pattern, replacement);
    assertNotEquals(source, patchedSource, pattern);
    compilerArguments.add(
        Files.writeString(directory.resolve(file.getFileName()), patchedSource).toString());
  }
}
