package io.tidelog.history.cleaner;

import io.tidelog.common.settings.Settings;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectContent;
import io.tidelog.history.format.PendingExtent;
import io.tidelog.metadata.history.Extent;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the cleaned extents of one job into objects, and holds one object in memory. Its methods
 * are called one after another.
 */
public final class CleanedOutput {
  private static final int OBJECT_SIZE_DIVISOR = 4;

  private final Supplier<ObjectBuilder> builders;
  private final Function<ObjectContent, CompletableFuture<Void>> writer;
  private final int objectBytes;
  private @Nullable ObjectBuilder builder;

  public CleanedOutput(
      Settings settings,
      Supplier<ObjectBuilder> builders,
      Function<ObjectContent, CompletableFuture<Void>> writer) {
    this.builders = builders;
    this.writer = writer;
    objectBytes = settings.getValue(HistorySettings.OBJECT_BYTES) / OBJECT_SIZE_DIVISOR;
  }

  /** Writes the extents that have not been written yet. */
  public CompletableFuture<Void> writePendingObject() {
    if (builder == null) {
      return CompletableFuture.completedFuture(null);
    }
    ObjectContent content = builder.finishObject();
    builder = null;
    return writer.apply(content);
  }

  boolean isFull() {
    return builder != null && builder.getSizeBytes() >= objectBytes;
  }

  public CompletableFuture<Void> writeObjectIfFull() {
    return isFull() ? writePendingObject() : CompletableFuture.completedFuture(null);
  }

  Extent addExtent(PendingExtent extent) {
    if (builder == null) {
      builder = builders.get();
    }
    return builder.addExtent(extent);
  }
}
