package io.tidelog.tools.checker;

import io.tidelog.tools.checker.Event.Deletion;
import io.tidelog.tools.checker.Event.Fault;
import io.tidelog.tools.checker.Event.OffsetCommit;
import io.tidelog.tools.checker.Event.OffsetFetch;
import io.tidelog.tools.checker.Event.OffsetQuery;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Poll;
import io.tidelog.tools.checker.Event.Send;
import io.tidelog.tools.checker.Event.Transaction;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Checks a finished run and reports it. */
public final class TraceReport {
  private TraceReport() {}

  /** Writes report.txt, latency.svg and history.txt.gz, and returns whether the run is valid. */
  public static boolean writeReport(ClientTrace trace, Path directory, PrintWriter output)
      throws IOException {
    Violations<Anomaly> violations = TraceChecker.checkTrace(trace);
    String report = formatSummary(trace) + violations + "\n";
    Files.writeString(directory.resolve("report.txt"), report);
    Files.writeString(directory.resolve("latency.svg"), TracePlot.renderSvg(trace));
    trace.writeEvents(directory.resolve("history.txt.gz"));
    output.println(report + "The report, the plot and the trace are in " + directory);
    output.flush();
    return violations.getAnomalies().isEmpty();
  }

  private static String formatSummary(ClientTrace trace) {
    List<Send> sends = trace.getEvents(Send.class);
    List<Fault> faults = trace.getEvents(Fault.class);
    var faultEnds = new RunningMaximum();
    faults.forEach(fault -> faultEnds.addObservation(fault.startNs(), fault.endNs()));
    long duringFaultCount =
        sends.stream()
            .filter(
                send ->
                    send.outcome() == Outcome.SUCCEEDED
                        && faultEnds.getMaximumBefore(send.endNs()) > send.endNs())
            .count();
    return String.format(
        Locale.ROOT,
        """
        Duration: %d s
        Faults: %d %s
        Sends: %s, of which %d were acknowledged during a fault
        Records received: %d
        Transactions: %s
        Offset commits: %s
        Acknowledgements in share groups: %s
        Offset fetches: %d, offset queries: %d, deletions: %d
        Move requests during bursts of sends: %s
        Records in the final logs: %d, with %d bytes of values
        Limits reached: %s
        %s\
        """,
        TimeUnit.NANOSECONDS.toSeconds(trace.getTimeNs()),
        faults.size(),
        countBy(faults, Fault::type),
        countBy(sends, Send::outcome),
        duringFaultCount,
        trace.getEvents(Poll.class).stream().mapToLong(poll -> poll.entries().size()).sum(),
        countBy(trace.getEvents(Transaction.class), Transaction::outcome),
        countBy(trace.getEvents(OffsetCommit.class), OffsetCommit::outcome),
        countBy(trace.getEvents(Event.ShareDelivery.class), Event.ShareDelivery::outcome),
        trace.getEvents(OffsetFetch.class).size(),
        trace.getEvents(OffsetQuery.class).size(),
        trace.getEvents(Deletion.class).size(),
        countBy(trace.getEvents(Event.BurstMove.class), Event.BurstMove::outcome),
        trace.getEvents(Event.FinalRead.class).stream()
            .filter(read -> !read.committedOnly())
            .mapToLong(read -> read.entries().size())
            .sum(),
        trace.countStoredBytes(),
        countBy(trace.getEvents(Event.LimitReached.class), Event.LimitReached::limit),
        trace.getEvents(Event.IdleMove.class).stream()
            .map(
                move ->
                    "Brokers received "
                        + move.receivedBytes()
                        + " bytes while all "
                        + move.partitionCount()
                        + " partitions moved\n")
            .collect(Collectors.joining()));
  }

  private static <T, K extends Comparable<K>> Map<K, Long> countBy(
      List<T> events, Function<T, K> getKey) {
    return events.stream()
        .collect(Collectors.groupingBy(getKey, TreeMap::new, Collectors.counting()));
  }
}
