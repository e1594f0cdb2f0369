package io.tidelog.broker.security;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.metadata.model.ClusterView;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Message;
import org.jspecify.annotations.Nullable;

/**
 * A value that is derived from the records of one {@link EntryFormat} in the broker's view. The
 * first reader after a change derives it again, so it is never older than the view. Thread-safe.
 */
@SuppressWarnings("ReferenceEquality") // An unchanged component of a view keeps its identity.
final class EntryCache<R extends Message, T> {
  private record Version<R, T>(Map<String, byte[]> entries, List<R> records, T value) {}

  private final Supplier<ClusterView> view;
  private final EntryFormat<R> format;
  private final Function<List<R>, T> deriveValue;
  private volatile @Nullable Version<R, T> current;

  /** Calls of {@code deriveValue} never overlap. */
  EntryCache(Supplier<ClusterView> view, EntryFormat<R> format, Function<List<R>, T> deriveValue) {
    this.view = view;
    this.format = format;
    this.deriveValue = deriveValue;
  }

  @CanIgnoreReturnValue
  T getValue() {
    Version<R, T> version = current;
    return version != null && version.entries == view.get().entries()
        ? version.value
        : refreshValue();
  }

  private synchronized T refreshValue() {
    Version<R, T> previous = current;
    Map<String, byte[]> entries = view.get().entries();
    if (previous != null && previous.entries == entries) {
      return previous.value;
    }
    List<R> records = format.readRecords(entries);
    T value =
        previous != null && previous.records.equals(records)
            ? previous.value
            : deriveValue.apply(records);
    current = new Version<>(entries, records, value);
    return value;
  }
}
