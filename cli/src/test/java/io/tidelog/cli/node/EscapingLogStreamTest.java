package io.tidelog.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class EscapingLogStreamTest {
  @Test
  void keepsANameOnItsLineInMessagesAndExceptions() {
    var output = new ByteArrayOutputStream();
    PrintStream originalStream = System.err;
    String name = "größe\nERROR forged" + (char) 0x1b + "[2J";
    System.setErr(new EscapingLogStream(output));
    try {
      LoggerFactory.getLogger("library").error("group={}", name, new IllegalStateException(name));
    } finally {
      System.setErr(originalStream);
    }
    List<String> lines = output.toString(UTF_8).lines().toList();
    String expected = "größe\\u000aERROR forged\\u001b[2J";
    assertTrue(lines.get(0).endsWith("group=" + expected), lines.get(0));
    assertTrue(lines.get(1).endsWith("IllegalStateException: " + expected), lines.get(1));
    assertTrue(lines.get(2).startsWith("\tat "), lines.get(2));
  }
}
