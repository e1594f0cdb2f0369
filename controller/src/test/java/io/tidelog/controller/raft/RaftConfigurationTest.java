package io.tidelog.controller.raft;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.Test;

class RaftConfigurationTest {
  /** Asks Ratis for its threshold, since its default takes a pause of a minute to observe. */
  @Test
  void keepsTheServerOpenAfterAPauseOfAYear() {
    TimeDuration threshold =
        RaftServerConfigKeys.closeThreshold(
            RaftConfiguration.createProperties(Path.of("unused"), TestQuorum.OPTIONS));

    assertTrue(threshold.toLong(TimeUnit.DAYS) > 365, "closeThreshold=" + threshold);
  }
}
