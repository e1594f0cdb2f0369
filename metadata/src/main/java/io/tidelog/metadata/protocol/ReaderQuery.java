package io.tidelog.metadata.protocol;

import io.tidelog.common.codec.Tag;
import io.tidelog.metadata.model.Reader;
import java.util.List;
import java.util.Set;

/** Queries about the readers, which the controller leader answers from its memory. */
public sealed interface ReaderQuery extends Query<ReaderQuery.Readers> {
  @Override
  default Class<Readers> getResultType() {
    return Readers.class;
  }

  /** Keeps a reader in the list, or removes it because it is {@code stopping}. */
  @Tag(160)
  record ReportReader(Reader reader, boolean stopping) implements ReaderQuery {}

  @Tag(161)
  record ListReaders() implements ReaderQuery {}

  /**
   * The running readers, in order of id.
   *
   * @param complete false until the leader has led long enough for each reader to report
   * @param desiredCount how many readers their load needs
   * @param hotPartitionIds those whose consumers are spread over all readers
   * @param impairedReaders those with unreachable targets. {@code readers} has them only if it
   *     would otherwise be empty
   */
  record Readers(
      List<Reader> readers,
      boolean complete,
      int desiredCount,
      Set<Long> hotPartitionIds,
      List<Reader> impairedReaders) {}
}
