package io.tidelog.log;

import io.tidelog.log.api.Log;
import java.util.Comparator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Numbers and resolves the tickets of {@link Log}, across the WALs that a broker writes in turn.
 * Confined to the log's thread.
 */
final class Tickets {
  private record Waiter(long ticket, Consumer<Boolean> onResolved) {}

  /** The last ticket of each failed range, by its first. There is one range per WAL. */
  private final TreeMap<Long, Long> failedRanges = new TreeMap<>(Map.of(0L, 0L));

  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::ticket));
  private long resolvedTicket;
  private long lastFailedTicket;

  /** Returns the highest resolved ticket. While no WAL is written, it is a failed one. */
  long getResolvedTicket() {
    return resolvedTicket;
  }

  Log.TicketStatus getStatus(long ticket) {
    if (ticket > resolvedTicket) {
      return Log.TicketStatus.PENDING;
    }
    Map.Entry<Long, Long> range =
        ticket > lastFailedTicket ? null : failedRanges.floorEntry(ticket);
    return range != null && ticket <= range.getValue()
        ? Log.TicketStatus.FAILED
        : Log.TicketStatus.CONFIRMED;
  }

  /** Passes whether the ticket was confirmed, at once if it is resolved. */
  void awaitTicket(long ticket, Consumer<Boolean> onResolved) {
    if (ticket > resolvedTicket) {
      waiters.add(new Waiter(ticket, onResolved));
    } else {
      onResolved.accept(getStatus(ticket) == Log.TicketStatus.CONFIRMED);
    }
  }

  void confirmTickets(long lastTicket) {
    resolvedTicket = lastTicket;
  }

  void failTickets(long lastTicket) {
    failedRanges.put(resolvedTicket + 1, lastTicket);
    resolvedTicket = lastTicket;
    lastFailedTicket = lastTicket;
  }

  void notifyWaiters() {
    while (!waiters.isEmpty() && waiters.element().ticket() <= resolvedTicket) {
      Waiter waiter = waiters.remove();
      waiter.onResolved().accept(getStatus(waiter.ticket()) == Log.TicketStatus.CONFIRMED);
    }
  }
}
