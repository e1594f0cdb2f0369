package io.tidelog.common;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;

/** Closes resources in the reverse order of their addition, each once. Thread-safe. */
public final class ResourceStack implements AutoCloseable {
  @GuardedBy("this")
  private final Deque<Closeable> resources = new ArrayDeque<>();

  public synchronized void addResource(Closeable resource) {
    resources.push(resource);
  }

  @Override
  public synchronized void close() {
    try {
      while (!resources.isEmpty()) {
        resources.pop().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
