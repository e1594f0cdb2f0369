package io.tidelog.emulator.object;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.cloud.object.RequestPrices;
import io.tidelog.cloud.s3.ObjectUsage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Counts requests, bytes and storage time. Thread-safe. The counters live in a mapped file, so they
 * survive a kill: the format version, then one big-endian int64 per {@link Counter}.
 */
final class CostMeter {
  enum Counter {
    PUT_COUNT,
    GET_COUNT,
    LIST_COUNT,
    DELETE_COUNT,
    WRITTEN_BYTES,
    READ_BYTES,
    STORED_MIB_SECONDS
  }

  private static final long FORMAT_VERSION = 1;
  private static final double USD_PER_MIB_SECOND = 0.023 / 1024 / (30 * 24 * 3600);

  @GuardedBy("this")
  private final LongBuffer counters;

  CostMeter(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      // Allocates the block now: a store to a sparse mapping faults on a full disk.
      int sizeBytes = Long.BYTES * (1 + Counter.values().length);
      if (channel.size() == 0) {
        channel.write(ByteBuffer.allocate(sizeBytes).putLong(0, FORMAT_VERSION));
        channel.force(false);
      }
      counters = channel.map(FileChannel.MapMode.READ_WRITE, 0, sizeBytes).asLongBuffer();
    }
    if (counters.get(0) != FORMAT_VERSION) {
      throw new IOException("Unsupported format version %d in %s".formatted(counters.get(0), file));
    }
  }

  synchronized void addCount(Counter counter, long amount) {
    counters.put(1 + counter.ordinal(), getCount(counter) + amount);
  }

  synchronized ObjectUsage getUsage(long objectCount, long storedBytes) {
    double costUsd =
        (getCount(Counter.PUT_COUNT) + getCount(Counter.LIST_COUNT))
                * RequestPrices.USD_PER_WRITE_REQUEST
            + getCount(Counter.GET_COUNT) * RequestPrices.USD_PER_READ_REQUEST
            + getCount(Counter.STORED_MIB_SECONDS) * USD_PER_MIB_SECOND;
    return new ObjectUsage(
        getCount(Counter.PUT_COUNT),
        getCount(Counter.GET_COUNT),
        getCount(Counter.LIST_COUNT),
        getCount(Counter.DELETE_COUNT),
        getCount(Counter.WRITTEN_BYTES),
        getCount(Counter.READ_BYTES),
        objectCount,
        storedBytes,
        costUsd);
  }

  @GuardedBy("this")
  private long getCount(Counter counter) {
    return counters.get(1 + counter.ordinal());
  }
}
