package io.tidelog.tools.scenario;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidelog.common.settings.ConfigurationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The parts' results, as files named PART-INDEX.json.gz anywhere below a directory. */
record ResultFiles(Path directory) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  void createDirectory() {
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      throw new ConfigurationException("Cannot create --output " + directory + ": " + e);
    }
  }

  void writeResult(ScenarioRole part, int index, Object result) {
    Path file = directory.resolve(part + "-" + index + ".json.gz");
    try (var output = new GZIPOutputStream(Files.newOutputStream(file))) {
      MAPPER.writeValue(output, result);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + file + ": " + e, e);
    }
  }

  <T> List<T> readResults(ScenarioRole part, Class<T> type) {
    var results = new ArrayList<T>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file :
          files
              .filter(
                  path -> String.valueOf(path.getFileName()).matches(part + "-\\d+\\.json\\.gz"))
              .sorted()
              .toList()) {
        try (var input = new GZIPInputStream(Files.newInputStream(file))) {
          results.add(MAPPER.readValue(input, type));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "Cannot read the " + part + " results in " + directory + ": " + e, e);
    }
    return results;
  }
}
