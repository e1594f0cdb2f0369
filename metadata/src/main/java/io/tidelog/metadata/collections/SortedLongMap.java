package io.tidelog.metadata.collections;

import static io.tidelog.common.Invariants.checkState;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.AbstractCollection;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Set;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * A map in key order whose pages are copied on write, so that {@link #getSnapshot} costs one
 * reference for each page. An entry takes about 12 bytes. Not thread-safe, except for a snapshot.
 */
public final class SortedLongMap<V> {
  private static final int MAX_PAGE_SIZE = 128;
  private static final int MIN_CAPACITY = 4;

  /** A range of keys. It is never empty, and may be modified only in its own generation. */
  private static final class Page {
    final long generation;
    long[] keys;
    @Nullable Object[] values;
    int size;

    Page(long generation, long[] keys, @Nullable Object[] values, int size) {
      this.generation = generation;
      this.keys = keys;
      this.values = values;
      this.size = size;
    }

    Page copyRange(long newGeneration, int startIndex, int endIndex) {
      return new Page(
          newGeneration,
          Arrays.copyOfRange(keys, startIndex, endIndex),
          Arrays.copyOfRange(values, startIndex, endIndex),
          endIndex - startIndex);
    }

    /** Returns the result of a binary search. */
    int findIndex(long key) {
      return Arrays.binarySearch(keys, 0, size, key);
    }

    void insertEntry(int index, long key, Object value) {
      if (size == keys.length) {
        int capacity = Math.clamp(2L * size, MIN_CAPACITY, MAX_PAGE_SIZE);
        keys = Arrays.copyOf(keys, capacity);
        values = Arrays.copyOf(values, capacity);
      }
      System.arraycopy(keys, index, keys, index + 1, size - index);
      System.arraycopy(values, index, values, index + 1, size - index);
      keys[index] = key;
      values[index] = value;
      size++;
    }

    void removeEntry(int index) {
      size--;
      System.arraycopy(keys, index + 1, keys, index, size - index);
      System.arraycopy(values, index + 1, values, index, size - index);
      values[size] = null;
    }
  }

  private final boolean readOnly;
  private final MutableLong readCount;

  /** The lowest key that each page may have. The first page also takes all lower keys. */
  private long[] minKeys = new long[0];

  private @Nullable Page[] pages = new Page[0];
  private int pageCount;
  private int size;
  private long generation;
  private int structuralChangeCount;

  /** Null after a change, until the next call of {@link #getSnapshot}. */
  private @Nullable SortedLongMap<V> snapshot;

  public SortedLongMap() {
    this(new MutableLong());
  }

  /** Each value or key that is read from this map, but not from a snapshot, adds to the count. */
  public SortedLongMap(MutableLong readCount) {
    this.readCount = readCount;
    readOnly = false;
  }

  private SortedLongMap(SortedLongMap<V> source) {
    readOnly = true;
    readCount = source.readCount;
    minKeys = Arrays.copyOf(source.minKeys, source.pageCount);
    pages = Arrays.copyOf(source.pages, source.pageCount);
    pageCount = source.pageCount;
    size = source.size;
  }

  /** Returns an immutable copy, which any thread may read after a safe publication. */
  public SortedLongMap<V> getSnapshot() {
    if (readOnly) {
      return this;
    }
    if (snapshot == null) {
      snapshot = new SortedLongMap<>(this);
      generation++;
    }
    return snapshot;
  }

  public int getSize() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public @Nullable V findValue(long key) {
    countRead();
    if (pageCount == 0) {
      return null;
    }
    Page page = getPage(findPageIndex(key));
    int index = page.findIndex(key);
    return index < 0 ? null : getValue(page, index);
  }

  /** Returns the previous value. Replacing a value does not invalidate iterators. */
  @CanIgnoreReturnValue
  public @Nullable V putValue(long key, V value) {
    if (pageCount == 0) {
      insertPage(0, key, new Page(generation, new long[0], new Object[0], 0));
    }
    int pageIndex = findPageIndex(key);
    Page page = getWritablePage(pageIndex);
    int index = page.findIndex(key);
    if (index >= 0) {
      V previous = getValue(page, index);
      page.values[index] = value;
      return previous;
    }
    index = -index - 1;
    if (page.size == MAX_PAGE_SIZE) {
      // Keys often arrive in order, and then fill their pages.
      int splitIndex = index == MAX_PAGE_SIZE ? MAX_PAGE_SIZE : MAX_PAGE_SIZE / 2;
      Page upper = page.copyRange(generation, splitIndex, MAX_PAGE_SIZE);
      insertPage(pageIndex + 1, upper.size == 0 ? key : upper.keys[0], upper);
      Arrays.fill(page.values, splitIndex, MAX_PAGE_SIZE, null);
      page.size = splitIndex;
      if (upper.size == 0 || index > splitIndex) {
        page = upper;
        index -= splitIndex;
      }
    }
    page.insertEntry(index, key, value);
    size++;
    structuralChangeCount++;
    return null;
  }

  /** Returns the previous value. */
  @CanIgnoreReturnValue
  public @Nullable V removeKey(long key) {
    int pageIndex = findPageIndex(key);
    int index = pageCount == 0 ? -1 : getPage(pageIndex).findIndex(key);
    if (index < 0) {
      return null;
    }
    Page page = getWritablePage(pageIndex);
    V previous = getValue(page, index);
    page.removeEntry(index);
    if (page.size == 0) {
      pageCount--;
      System.arraycopy(minKeys, pageIndex + 1, minKeys, pageIndex, pageCount - pageIndex);
      System.arraycopy(pages, pageIndex + 1, pages, pageIndex, pageCount - pageIndex);
      pages[pageCount] = null;
    }
    size--;
    structuralChangeCount++;
    return previous;
  }

  /** Returns a live, read-only view in key order. */
  public Set<Long> getKeys() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return size;
      }

      @Override
      public boolean contains(Object key) {
        return key instanceof Long longKey && findValue(longKey) != null;
      }

      @Override
      public Iterator<Long> iterator() {
        return new EntryIterator<>((page, index) -> page.keys[index]);
      }
    };
  }

  /** Returns a live, read-only view in key order. */
  public Collection<V> getValues() {
    return new AbstractCollection<>() {
      @Override
      public int size() {
        return size;
      }

      @Override
      public Iterator<V> iterator() {
        return new EntryIterator<>(SortedLongMap.this::getValue);
      }
    };
  }

  private void countRead() {
    if (!readOnly) {
      readCount.increment();
    }
  }

  private int findPageIndex(long key) {
    int index = pageCount <= 1 ? 0 : Arrays.binarySearch(minKeys, 1, pageCount, key);
    return index >= 0 ? index : -index - 2;
  }

  private Page getPage(int pageIndex) {
    return requireNonNull(pages[pageIndex]);
  }

  private Page getWritablePage(int pageIndex) {
    beginChange();
    Page page = getPage(pageIndex);
    if (page.generation != generation) {
      page = page.copyRange(generation, 0, page.size);
      pages[pageIndex] = page;
    }
    return page;
  }

  private void insertPage(int pageIndex, long minKey, Page page) {
    beginChange();
    if (pageCount == pages.length) {
      minKeys = Arrays.copyOf(minKeys, Math.max(1, 2 * pageCount));
      pages = Arrays.copyOf(pages, minKeys.length);
    }
    System.arraycopy(minKeys, pageIndex, minKeys, pageIndex + 1, pageCount - pageIndex);
    System.arraycopy(pages, pageIndex, pages, pageIndex + 1, pageCount - pageIndex);
    minKeys[pageIndex] = minKey;
    pages[pageIndex] = page;
    pageCount++;
  }

  private void beginChange() {
    checkState(!readOnly, "A snapshot cannot be modified");
    snapshot = null;
  }

  @SuppressWarnings("unchecked") // Only putValue stores values.
  private V getValue(Page page, int index) {
    return (V) requireNonNull(page.values[index]);
  }

  private interface EntryReader<E> {
    E readEntry(Page page, int index);
  }

  private final class EntryIterator<E> implements Iterator<E> {
    private final EntryReader<E> reader;
    private final int expectedChangeCount = structuralChangeCount;
    private int pageIndex;
    private int index;

    EntryIterator(EntryReader<E> reader) {
      this.reader = reader;
    }

    @Override
    public boolean hasNext() {
      if (structuralChangeCount != expectedChangeCount) {
        throw new ConcurrentModificationException();
      }
      return pageIndex < pageCount;
    }

    @Override
    public E next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      Page page = getPage(pageIndex);
      countRead();
      E entry = reader.readEntry(page, index);
      if (++index == page.size) {
        pageIndex++;
        index = 0;
      }
      return entry;
    }
  }
}
