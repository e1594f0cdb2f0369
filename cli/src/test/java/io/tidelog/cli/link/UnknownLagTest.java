package io.tidelog.cli.link;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.link.control.LinkStatus;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.TopicLink;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnknownLagTest {
  @Test
  void neitherFormatShowsAnUnknownLagAsZero() {
    var topic =
        new LinkStatus.TopicStatus("orders", TopicLink.State.MIRRORING, 1, 0, 0, "", List.of(), 1);
    var status =
        new LinkStatus(
            "kafka",
            Link.Phase.RUNNING,
            "a:1",
            ".*",
            0,
            0,
            1,
            0,
            "",
            0,
            List.of(),
            List.of(),
            List.of(topic));

    assertTrue(LinkStatusText.formatStatus(status).contains("Lag: unknown."));
    assertEquals(
        List.of(
            "\"lagRecords\" : null,",
            "\"strandedRecords\" : 0,",
            "\"lagRecords\" : null,",
            "\"strandedRecords\" : 0,"),
        LinkCommands.formatJson(status).stream()
            .filter(line -> line.contains("Records"))
            .map(String::strip)
            .toList());
  }
}
