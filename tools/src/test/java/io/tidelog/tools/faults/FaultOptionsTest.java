package io.tidelog.tools.faults;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cloud.s3.ObjectFault;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class FaultOptionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"late-put", "late_put", "LATE_PUT"})
  void acceptsEverySpellingOfAFaultName(String name) {
    FaultOptions options =
        CommandLine.populateCommand(new FaultOptions(), "--probability", name + "=0.5");
    assertEquals(
        Map.of(ObjectFault.LATE_PUT, 0.5), options.getProbabilities(ObjectFault.UNAVAILABLE));
  }
}
