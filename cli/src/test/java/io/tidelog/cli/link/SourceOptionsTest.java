package io.tidelog.cli.link;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Link;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class SourceOptionsTest {
  @Test
  void anUpdateChangesOnlyTheGivenOptions() {
    Link.Options created =
        parseArguments("--source a:1,b:2 --max-rate 2MB --start-at-end --exclude acls")
            .createOptions();
    assertEquals(
        new Link.Options(
            "a:1,b:2", created.topicPattern(), 2_000_000, true, Set.of(Link.Subject.ACLS)),
        created);
    assertEquals(
        List.of("orders", "__own"),
        Stream.of("orders", "__own", "__remote_log_metadata", "__amazon_msk_canary")
            .filter(name -> name.matches(created.topicPattern()))
            .toList());
    assertEquals(
        new Link.Options("a:1,b:2", "orders", 2_000_000, false, Set.of()),
        parseArguments("--topics orders --no-start-at-end --exclude none")
            .parseOptions()
            .apply(created));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--topics orders | Missing required option --source",
        "--source kafka | Invalid --source 'kafka'",
        "--source a:1 --topics * | Invalid topic pattern '*'",
        "--source a:1 --max-rate fast | Invalid --max-rate 'fast'",
        "--source a:1 --exclude acls,users | Invalid --exclude 'acls,users'"
      })
  void anErrorNamesTheValue(String arguments, String expectedPrefix) {
    String message =
        assertThrows(RuntimeException.class, parseArguments(arguments)::createOptions).getMessage();
    assertTrue(message.startsWith(expectedPrefix), message);
  }

  private static SourceOptions parseArguments(String arguments) {
    return CommandLine.populateCommand(new SourceOptions(), arguments.split(" ", -1));
  }
}
