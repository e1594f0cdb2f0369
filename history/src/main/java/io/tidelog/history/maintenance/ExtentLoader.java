package io.tidelog.history.maintenance;

import io.netty.buffer.ByteBuf;
import io.tidelog.metadata.history.Extent;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the batches of extents for a job. The sizing simulation supplies its own. */
public interface ExtentLoader {
  /** Returns each extent's batches from its startOffset. The caller releases them. */
  CompletableFuture<List<ByteBuf>> readExtents(List<Extent> extents);
}
