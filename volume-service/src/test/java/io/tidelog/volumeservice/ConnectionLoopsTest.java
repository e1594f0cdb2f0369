package io.tidelog.volumeservice;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConnectionLoopsTest {
  /** Such a loop runs its remaining tasks, but rejects the writes that they would submit to it. */
  @Test
  void offersNoLoopThatIsShuttingDown() throws Exception {
    try (var loops = new ConnectionLoops(new Object())) {
      EventLoop loop = loops.getGroup().next();
      assertTrue(loop.submit(() -> loops.findCurrentLoop() != null).get());

      assertFalse(
          loop.submit(
                  () -> {
                    var _ = loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
                    return loops.findCurrentLoop() != null;
                  })
              .get());
    }
  }
}
