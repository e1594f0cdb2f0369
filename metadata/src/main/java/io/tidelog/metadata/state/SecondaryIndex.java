package io.tidelog.metadata.state;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Groups the rows of a table by a key of type {@code K}, in the order of their primary key. */
final class SecondaryIndex<K, P extends Comparable<P>, R> {
  private final Function<R, K> getKey;
  private final Function<R, P> getPrimaryKey;
  private final Map<K, Map<P, R>> rowsByKey = new HashMap<>();

  SecondaryIndex(Function<R, K> getKey, Function<R, P> getPrimaryKey) {
    this.getKey = getKey;
    this.getPrimaryKey = getPrimaryKey;
  }

  Collection<R> getRows(K key) {
    return Collections.unmodifiableCollection(rowsByKey.getOrDefault(key, Map.of()).values());
  }

  /** {@code oldRow} is null for an insertion, and {@code newRow} for a removal. */
  void replaceRow(@Nullable R oldRow, @Nullable R newRow) {
    if (oldRow != null) {
      Map<P, R> rows = requireNonNull(rowsByKey.get(getKey.apply(oldRow)));
      rows.remove(getPrimaryKey.apply(oldRow));
      if (rows.isEmpty()) {
        rowsByKey.remove(getKey.apply(oldRow));
      }
    }
    if (newRow != null) {
      rowsByKey
          .computeIfAbsent(getKey.apply(newRow), _ -> new TreeMap<>())
          .put(getPrimaryKey.apply(newRow), newRow);
    }
  }
}
