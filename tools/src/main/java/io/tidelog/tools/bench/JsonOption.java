package io.tidelog.tools.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidelog.common.settings.ConfigurationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --json} option, as a picocli mixin. Its methods do nothing if it is omitted. */
final class JsonOption {
  @Option(
      names = "--json",
      paramLabel = "FILE",
      description = "Also writes the result, with a timeline of every second, to FILE.")
  private @Nullable Path jsonFile;

  void requireWritable() {
    if (jsonFile != null
        && (Files.isDirectory(jsonFile)
            || !Files.isWritable(jsonFile.toAbsolutePath().resolveSibling(".")))) {
      throw new ConfigurationException(
          "Invalid --json " + jsonFile + ": expected a file in a writable directory.");
    }
  }

  void writeResult(Object result) {
    if (jsonFile != null) {
      try {
        new ObjectMapper().writerWithDefaultPrettyPrinter().writeValue(jsonFile.toFile(), result);
      } catch (IOException e) {
        throw new UncheckedIOException(
            "Cannot write --json " + jsonFile + ": " + e.getMessage(), e);
      }
    }
  }
}
