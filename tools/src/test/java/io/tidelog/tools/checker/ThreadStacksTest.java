package io.tidelog.tools.checker;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ThreadStacksTest {
  @Test
  void includesTheFramesOfAnotherThread() {
    String stacks =
        CompletableFuture.supplyAsync(ThreadStacks::formatAllStacks, Thread.ofPlatform()::start)
            .join();

    assertTrue(stacks.contains('"' + Thread.currentThread().getName() + '"'), stacks);
    assertTrue(stacks.contains("includesTheFramesOfAnotherThread"), stacks);
  }
}
