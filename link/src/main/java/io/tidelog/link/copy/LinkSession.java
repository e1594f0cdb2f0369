package io.tidelog.link.copy;

import static java.util.Objects.requireNonNull;

import io.tidelog.link.relay.RelaySender;
import io.tidelog.link.relay.RelayedBatch;
import io.tidelog.link.source.SourceClient;
import io.tidelog.link.source.SourceMetadata;
import io.tidelog.metadata.model.LinkCredentials;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One link's client on this broker, with what runs on its scheduler. The log's thread calls its
 * methods.
 */
final class LinkSession {
  /** A change of these needs another session. */
  record Source(String bootstrapServers, String clusterId, LinkCredentials credentials) {}

  final Source source;

  /** The relayed batches that await their response or copy, which a replaced session still gets. */
  int relayCount;

  private final SourceClient client;
  private final FetchLimits limits;

  // Both are created by the client's first task, and confined to its scheduler.
  private @Nullable SourceReader reader;
  private @Nullable RelaySender sender;

  LinkSession(
      Source source,
      SourceClient client,
      FetchLimits limits,
      IntSupplier maxBatchBytes,
      SourceReader.Output output) {
    this.source = source;
    this.client = client;
    this.limits = limits;
    client
        .getScheduler()
        .execute(
            () -> {
              var metadata =
                  new SourceMetadata(client, source.bootstrapServers(), source.clusterId());
              reader = new SourceReader(client, metadata, limits, maxBatchBytes, output);
              sender = new RelaySender(client, metadata);
            });
  }

  void startTask(CopyTask task) {
    client.getScheduler().execute(() -> requireNonNull(reader).startTask(task));
  }

  void relayBatch(RelayedBatch batch) {
    client.getScheduler().execute(() -> requireNonNull(sender).addBatch(batch));
  }

  void setBytesPerSecond(long bytesPerSecond) {
    limits.bytesPerSecond = bytesPerSecond;
  }

  void closeClient() {
    client.close();
  }
}
