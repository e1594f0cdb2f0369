package io.tidelog.metadata.state;

import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.protocol.ClusterQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * The latest audit events of each category. At its limit, a category evicts from the pair of a
 * principal and an action that has the most, so that a frequent change hides no rare one.
 */
final class AuditTable {
  static final int MAX_CHANGE_BYTES = 4 << 20;
  static final int MAX_OTHER_BYTES = 512 << 10;

  private record Row(long sequence, AuditEvent event) {}

  private record SourceKey(String principal, String action) {}

  private static final class Source {
    final SourceKey key;
    final ArrayDeque<Row> rows = new ArrayDeque<>(1);

    Source(SourceKey key) {
      this.key = key;
    }
  }

  private static final class CategoryRows {
    final Map<SourceKey, Source> sourcesByKey = new HashMap<>();

    /** The first has the most rows, and among those the oldest one. None is empty. */
    final TreeSet<Source> evictionOrder =
        new TreeSet<>(
            Comparator.<Source>comparingInt(source -> -source.rows.size())
                .thenComparingLong(source -> source.rows.getFirst().sequence()));

    long sizeBytes;

    void addRow(Row row) {
      var key = new SourceKey(row.event().actor().principal(), row.event().change().action());
      Source source = sourcesByKey.computeIfAbsent(key, Source::new);
      if (!source.rows.isEmpty()) {
        evictionOrder.remove(source);
      }
      source.rows.add(row);
      evictionOrder.add(source);
      sizeBytes += row.event().computeSizeBytes();
    }

    void evictRow() {
      Source source = evictionOrder.removeFirst();
      sizeBytes -= source.rows.removeFirst().event().computeSizeBytes();
      if (source.rows.isEmpty()) {
        sourcesByKey.remove(source.key);
      } else {
        evictionOrder.add(source);
      }
    }
  }

  private final Map<AuditEvent.Category, CategoryRows> rowsByCategory =
      new EnumMap<>(AuditEvent.Category.class);
  private long nextSequence;

  void addEvents(List<AuditEvent> events) {
    for (AuditEvent event : events) {
      CategoryRows category =
          rowsByCategory.computeIfAbsent(event.category(), _ -> new CategoryRows());
      category.addRow(new Row(nextSequence++, event));
      int maxBytes =
          event.category() == AuditEvent.Category.CHANGE ? MAX_CHANGE_BYTES : MAX_OTHER_BYTES;
      while (category.sizeBytes > maxBytes) {
        category.evictRow();
      }
    }
  }

  /** Returns all events, the oldest first. */
  List<AuditEvent> listEvents() {
    return sortEvents(copyRows());
  }

  /** Returns a computation of the result that any thread may run. */
  Supplier<ClusterQuery.AuditEvents> prepareQuery(ClusterQuery.ListAuditEvents query) {
    List<Row> rows = copyRows();
    String text = query.text().toLowerCase(Locale.ROOT);
    return () ->
        new ClusterQuery.AuditEvents(
            sortEvents(rows).reversed().stream()
                .filter(event -> query.categories().contains(event.category()))
                .filter(event -> event.containsText(text))
                .limit(query.maxCount())
                .toList());
  }

  private List<Row> copyRows() {
    List<Row> rows = new ArrayList<>();
    rowsByCategory
        .values()
        .forEach(category -> category.evictionOrder.forEach(source -> rows.addAll(source.rows)));
    return rows;
  }

  private static List<AuditEvent> sortEvents(List<Row> rows) {
    return rows.stream().sorted(Comparator.comparingLong(Row::sequence)).map(Row::event).toList();
  }
}
