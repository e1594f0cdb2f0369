package io.tidelog.broker.fetch;

import io.tidelog.broker.network.ApiEndpoint;
import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.broker.network.Pacer;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.broker.partition.TrafficMetrics;
import io.tidelog.broker.protocol.MalformedRequestException;
import io.tidelog.broker.security.BrokerSecurity;
import io.tidelog.common.settings.Settings;
import org.apache.kafka.common.protocol.ApiKeys;

/** Fetch: the state that all connections share. Guarded by the log's lock. */
public final class FetchService {
  /** About 150 MB of heap. */
  private static final int MAX_ENTRY_COUNT = 1 << 20;

  final PartitionDirectory directory;
  final TrafficMetrics metrics;
  final Pacer pacer;
  final int maxResponseBytes;
  private int lastSessionId;
  private int entryCount;

  public FetchService(
      Settings settings, PartitionDirectory directory, TrafficMetrics metrics, Pacer pacer) {
    this.directory = directory;
    this.metrics = metrics;
    maxResponseBytes = settings.getValue(ListenerSettings.FETCH_MAX_BYTES);
    this.pacer = pacer;
  }

  public ApiEndpoint getEndpoint(BrokerSecurity security) {
    return new ApiEndpoint(
        FetchRequest.MIN_VERSION,
        FetchRequest.MAX_VERSION,
        connection ->
            new FetchProcessor(this, connection, security.createGuard(connection, ApiKeys.FETCH)));
  }

  int allocateSessionId() {
    lastSessionId = lastSessionId % Integer.MAX_VALUE + 1;
    return lastSessionId;
  }

  void reserveEntry() {
    if (entryCount == MAX_ENTRY_COUNT) {
      throw new MalformedRequestException(
          "The connections of this broker already fetch "
              + MAX_ENTRY_COUNT
              + " partitions in total");
    }
    entryCount++;
  }

  void releaseEntry() {
    entryCount--;
  }
}
