package io.tidelog.simulation;

import io.tidelog.common.ManualScheduler;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** The record of one run: a digest of its events, coverage counts and an optional printed log. */
final class Trace {
  private static final ThreadLocal<Trace> CURRENT = new ThreadLocal<>();
  private static final boolean PRINTED = Boolean.getBoolean("simulation.trace");
  private static final Pattern UNEXPECTED_EXCEPTION =
      Pattern.compile(
          "(Illegal\\w+|NullPointer|\\w*OutOfBounds|NoSuchElement|ClassCast|Arithmetic|ConcurrentModification|Codec|CorruptWal)Exception|Error:|partitions stay offline");

  private static final Pattern EXPECTED_REFUSAL =
      Pattern.compile(
          "refused with status=(STALE_EPOCH|UNAVAILABLE)|writer epoch .* has ended|is below logStartOffset|volume has been deleted");

  private static final Pattern CORRUPTION_REPORT =
      Pattern.compile("(Codec|UnknownVariant|CorruptWal|CorruptData|InvalidRecord)Exception");

  private final ManualScheduler scheduler;
  private final Map<String, Long> countsByName = new TreeMap<>();
  private String nodeName = "simulation";
  private String loggedViolation;
  private Predicate<String> isTolerated = _ -> false;
  private long eventCount;
  private long digest;

  /** Also receives the log messages of the calling thread. */
  Trace(ManualScheduler scheduler) {
    this.scheduler = scheduler;
    CURRENT.set(this);
  }

  static Trace findCurrent() {
    return CURRENT.get();
  }

  static boolean isPrinted() {
    return PRINTED;
  }

  void beginEvent(String eventNodeName) {
    nodeName = eventNodeName;
    eventCount++;
    digest = (digest * 31 + scheduler.getTimeNs()) * 31 + nodeName.hashCode();
  }

  /** A future would swallow an exception from the logger, so the violation is thrown here. */
  void endEvent() {
    nodeName = "simulation";
    if (loggedViolation != null) {
      throw new Violation("no unexpected error", "%s", loggedViolation);
    }
  }

  /** For tests that damage stored data, which the nodes report as errors. */
  void tolerateCorruption() {
    isTolerated = CORRUPTION_REPORT.asPredicate();
  }

  /** Also tolerates the logged errors that contain a match of {@code regex}. */
  void tolerateErrors(String regex) {
    isTolerated = isTolerated.or(Pattern.compile(regex).asPredicate());
  }

  /** Records a violation, which ends the current event, unless a fault can explain the error. */
  void checkError(String error) {
    if (!isTolerated.test(error)
        && UNEXPECTED_EXCEPTION.matcher(error).find()
        && !EXPECTED_REFUSAL.matcher(error).find()) {
      loggedViolation = error;
    }
  }

  void printMessage(Object message) {
    if (PRINTED) {
      System.out.printf(
          Locale.ROOT, "%12.3f %-12s %s%n", scheduler.getTimeNs() / 1e6, nodeName, message);
    }
  }

  void countPath(String name) {
    addCount(name, 1);
  }

  void addCount(String name, long count) {
    if (count > 0) {
      countsByName.merge(name, count, Long::sum);
    }
  }

  Map<String, Long> getCounts() {
    return countsByName;
  }

  long getEventCount() {
    return eventCount;
  }

  long getDigest() {
    return digest;
  }
}
