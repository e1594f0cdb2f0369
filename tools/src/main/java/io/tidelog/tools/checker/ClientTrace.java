package io.tidelog.tools.checker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The events of one run, in the order in which they ended. Thread-safe. */
public final class ClientTrace {
  private static final Logger LOG = LoggerFactory.getLogger(ClientTrace.class);

  private final long originNs = System.nanoTime();

  @GuardedBy("this")
  private final List<Event> events = new ArrayList<>();

  /** Returns the monotonic time since the run began. */
  public long getTimeNs() {
    return System.nanoTime() - originNs;
  }

  public synchronized void addEvent(Event event) {
    events.add(event);
  }

  public void addFailure(Anomaly anomaly, String description) {
    LOG.error("{}: {}", anomaly, description);
    addEvent(new Event.Failure(anomaly, description, getTimeNs()));
    if (anomaly == Anomaly.NO_PROGRESS) {
      LOG.error("Thread stacks:{}", ThreadStacks.formatAllStacks());
    }
  }

  public synchronized <T extends Event> List<T> getEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns the size of the values in the final reads. */
  long countStoredBytes() {
    return getEvents(Event.FinalRead.class).stream()
        .filter(read -> !read.committedOnly())
        .flatMap(read -> read.entries().stream())
        .mapToLong(entry -> Values.createValue(entry.valueId()).length)
        .sum();
  }

  /** Writes one line of text per event, compressed with gzip. */
  void writeEvents(Path file) throws IOException {
    try (Writer writer =
        new BufferedWriter(
            new OutputStreamWriter(
                new GZIPOutputStream(Files.newOutputStream(file), 1 << 16),
                StandardCharsets.UTF_8))) {
      for (Event event : getEvents(Event.class)) {
        writer.append(event.toString()).append('\n');
      }
    }
  }
}
