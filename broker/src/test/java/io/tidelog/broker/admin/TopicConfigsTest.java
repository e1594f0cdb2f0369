package io.tidelog.broker.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.metadata.model.ClusterView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class TopicConfigsTest {
  /** A new Kafka release may add a setting, which would otherwise be accepted and ignored. */
  @Test
  void documentsEveryAcceptedSetting() throws IOException {
    String page = Files.readString(Path.of("..", "docs", "reference", "compatibility.md"));
    String section = page.split("## Topic settings", -1)[1].split("\n## ", -1)[0];
    List<String> patterns =
        Pattern.compile("`([a-z.*]+)`")
            .matcher(section)
            .results()
            .map(match -> match.group(1).replace(".", "\\.").replace("*", ".+"))
            .toList();

    assertEquals(
        List.of(),
        new TopicDefaults(ClusterView.EMPTY)
            .describeTopic(Map.of()).stream()
                .map(ConfigDescription::name)
                .filter(name -> patterns.stream().noneMatch(name::matches))
                .toList());
  }
}
