import java.io.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.*;

/**
 * Usage: Recorder BROKER_ADDRESSES OUTPUT_DIRECTORY READER_ADDRESSES. Runs the actors of StockActors and WireActors
 * until the file "stop" exists, and scans all partitions once the file "scan" exists. Times are
 * seconds of CLOCK_MONOTONIC.
 */
public final class Recorder {
  interface Step {
    void run() throws Exception;
  }

  static final Map<String, Integer> PARTITION_COUNTS =
      new TreeMap<>(Map.of("plain", 8, "txn", 6, "compact", 3, "trim", 3, "appendtime", 2, "retention", 2, "copy", 2));
  static final Map<String, Map<String, String>> TOPIC_CONFIGS =
      Map.of(
          "compact", Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "5000", "delete.retention.ms", "30000"),
          "appendtime", Map.of("message.timestamp.type", "LogAppendTime", "compression.type", "zstd"),
          "retention", Map.of("retention.ms", "40000"));
  static final Map<String, Double> PROGRESS_TIMES = new ConcurrentHashMap<>();
  static final List<Thread> THREADS = new ArrayList<>();
  static final AtomicLong SEQUENCE = new AtomicLong();
  static String bootstrap;
  static String readerBootstrap;
  static Path directory;
  static Writer output;
  static volatile boolean stopping;

  public static void main(String[] arguments) throws Exception {
    bootstrap = arguments[0];
    directory = Path.of(arguments[1]);
    readerBootstrap = arguments[2];
    output = Files.newBufferedWriter(directory.resolve("java.jsonl"));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      admin.createTopics(PARTITION_COUNTS.keySet().stream()
          .map(name -> new NewTopic(name, PARTITION_COUNTS.get(name), (short) 1).configs(TOPIC_CONFIGS.getOrDefault(name, Map.of())))
          .toList()).all().get();
    }
    Thread.sleep(1000);
    StockActors.startActors();
    WireActors.startActors();
    SequenceActors.startActors();
    SessionActors.startActors();
    ExtraActors.startActors();
    while (!Files.exists(directory.resolve("stop"))) {
      Files.writeString(directory.resolve("java.progress.tmp"), toJson(PROGRESS_TIMES));
      Files.move(directory.resolve("java.progress.tmp"), directory.resolve("java.progress"), StandardCopyOption.ATOMIC_MOVE);
      output.flush();
      Thread.sleep(300);
    }
    stopping = true;
    double deadline = getTime() + 45;
    for (Thread thread : THREADS) {
      thread.join(Math.max(1, (long) ((deadline - getTime()) * 1000)));
      if (thread.isAlive()) {
        recordEvent("hang", getTime(), "thread", thread.getName(), "stack", Arrays.toString(thread.getStackTrace()));
      }
    }
    StockActors.endTransactions();
    ExtraActors.drainShareGroups();
    while (!Files.exists(directory.resolve("scan"))) {
      Thread.sleep(100);
    }
    WireActors.scanAllPartitions();
    ExtraActors.scanTopics();
    recordEvent("complete", getTime());
    output.flush();
    Runtime.getRuntime().halt(0);
  }

  /** Repeats the step on its own thread. The step calls reportProgress after each success. */
  static void startActor(String name, int intervalMs, Step step) {
    PROGRESS_TIMES.put(name, 0.0);
    THREADS.add(Thread.ofPlatform().name(name).start(() -> {
      while (!stopping) {
        double startTime = getTime();
        try {
          Thread.sleep(intervalMs);
          step.run();
        } catch (Exception e) {
          recordEvent("error", startTime, "error", describeError(e));
          if (e instanceof RuntimeException && !(e instanceof KafkaException)) {
            e.printStackTrace();
          }
          java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
        }
      }
    }));
  }

  static void reportProgress(double startTime) {
    PROGRESS_TIMES.put(getActor(), startTime);
  }

  static String getActor() {
    return Thread.currentThread().getName();
  }

  static double getTime() {
    return System.nanoTime() / 1000 / 1e6;
  }

  static int chooseInt(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  static <T> T chooseElement(List<T> elements) {
    return elements.get(chooseInt(elements.size()));
  }

  static List<TopicPartition> listPartitions(String... topics) {
    return (topics.length == 0 ? PARTITION_COUNTS.keySet().stream() : Stream.of(topics))
        .flatMap(topic -> IntStream.range(0, PARTITION_COUNTS.get(topic)).mapToObj(index -> new TopicPartition(topic, index)))
        .toList();
  }

  static String allocateId() {
    return getActor() + ":" + SEQUENCE.incrementAndGet();
  }

  /** A record's id is its header "id". Its value is a function of the id, or null for a tombstone. */
  static byte[] createValue(String id) {
    long sequence = Long.parseLong(id.substring(id.lastIndexOf(':') + 1));
    int count = sequence % 499 == 0 ? 8000 : 1 + (int) (sequence % 40);
    return (id + "|").repeat(count).getBytes(StandardCharsets.UTF_8);
  }

  static String readId(org.apache.kafka.common.header.Header[] headers, byte[] value) {
    String id = headers.length == 0 ? "corrupt:0" : new String(headers[0].value(), StandardCharsets.UTF_8);
    return (value == null ? id.startsWith("tombstone/") : Arrays.equals(value, createValue(id))) ? id : "corrupt/" + id;
  }

  static String describeError(Throwable error) {
    if (error == null) {
      return null;
    }
    while (error.getCause() != null) {
      error = error.getCause();
    }
    String text = error.getClass().getSimpleName() + ": " + error.getMessage();
    return text.substring(0, Math.min(240, text.length()));
  }

  static void recordEvent(String type, double startTime, Object... fields) {
    Map<String, Object> event = new LinkedHashMap<>(Map.of("type", type));
    event.put("actor", getActor());
    event.put("start", startTime);
    event.put("end", getTime());
    for (int index = 0; index < fields.length; index += 2) {
      event.put((String) fields[index], fields[index + 1]);
    }
    try {
      output.write(toJson(event) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String toJson(Object value) {
    return switch (value) {
      case null -> "null";
      case Number _, Boolean _ -> value.toString();
      case Map<?, ?> map -> map.entrySet().stream()
          .map(entry -> toJson(entry.getKey().toString()) + ":" + toJson(entry.getValue()))
          .collect(Collectors.joining(",", "{", "}"));
      case Collection<?> list -> list.stream().map(Recorder::toJson).collect(Collectors.joining(",", "[", "]"));
      default -> '"' + value.toString().replace('\\', '/').replace('"', '\'').replace('\n', ' ').replace('\t', ' ') + '"';
    };
  }
}
