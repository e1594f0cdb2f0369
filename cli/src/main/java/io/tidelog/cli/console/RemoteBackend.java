package io.tidelog.cli.console;

import io.tidelog.broker.inspection.BatchInspection;
import io.tidelog.broker.inspection.BrokerInspection;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.cli.health.HealthSample;
import io.tidelog.cli.health.HealthSampler;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.ClusterQuery;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;

/** Reaches the controller leader and the brokers over RPC. It lives as long as its process. */
public final class RemoteBackend implements ConsoleBackend {
  private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(3);
  private static final long READ_TIMEOUT_MS = 5000;

  private final ClusterAdmin admin;
  private final HealthSampler sampler;

  public RemoteBackend(Settings settings) {
    admin = new ClusterAdmin(settings, CONTROLLER_TIMEOUT);
    sampler = new HealthSampler(settings, CONTROLLER_TIMEOUT);
  }

  @Override
  public HealthSample sampleHealth() {
    return sampler.takeSample();
  }

  @Override
  public ClusterView fetchView() {
    return admin.fetchView();
  }

  @Override
  public ClusterStatus describeCluster() {
    return admin.describeCluster();
  }

  @Override
  public Map<Long, Integer> listReassignments() {
    return admin.runQuery(new ClusterQuery.ListReassignments()).brokerIdByPartitionId();
  }

  @Override
  public Collection<BrokerInspection.Offsets> fetchOffsets(Collection<Broker> brokers) {
    return sampler.callBrokers(brokers, BrokerInspection.GET_OFFSETS).values().stream()
        .map(HealthSampler.BrokerResponse::body)
        .toList();
  }

  @Override
  public BatchInspection.Batches readBatches(Broker owner, long partitionId, long offset) {
    var position = new BatchInspection.Position(partitionId, offset);
    try {
      return sampler
          .getClient()
          .callMethod(owner.rpcAddress(), BatchInspection.READ_BATCHES, position, READ_TIMEOUT_MS)
          .join();
    } catch (CompletionException e) {
      throw new OperationException(
          "Broker %d cannot read the records: %s."
              .formatted(owner.brokerId(), TextFormats.formatCause(e)));
    }
  }

  @Override
  public void requestDrain(int brokerId) {
    admin.requestDrain(List.of(brokerId));
  }

  @Override
  public void requestMove(String topicName, int partitionIndex, int brokerId) {
    admin.requestMove(topicName, partitionIndex, brokerId);
  }
}
