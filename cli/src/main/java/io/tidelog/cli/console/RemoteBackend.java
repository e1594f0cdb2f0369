package io.tidelog.cli.console;

import io.tidelog.broker.inspection.BatchInspection;
import io.tidelog.broker.inspection.BrokerInspection;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.cli.diagnosis.Diagnosis;
import io.tidelog.cli.health.HealthSample;
import io.tidelog.cli.health.HealthSampler;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.AuditRecorder;
import io.tidelog.metadata.model.Actor;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.OperatorCommand;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;

/** Reaches the controller leader and the brokers over RPC. It lives as long as its process. */
public final class RemoteBackend implements ConsoleBackend {
  private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(3);
  private static final long READ_TIMEOUT_MS = 5000;

  private final ClusterAdmin admin;
  private final HealthSampler sampler;
  private final AuditRecorder auditRecorder;

  public RemoteBackend(Settings settings) {
    admin = new ClusterAdmin(settings, CONTROLLER_TIMEOUT);
    sampler = new HealthSampler(settings, CONTROLLER_TIMEOUT);
    auditRecorder = new AuditRecorder(admin.getClient());
  }

  @Override
  public HealthSample sampleHealth() {
    return sampler.takeSample();
  }

  @Override
  public Diagnosis takeDiagnosis() {
    return sampler.takeDiagnosis();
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
  public List<AuditEvent> listAuditEvents(
      Set<AuditEvent.Category> categories, String text, int maxCount) {
    return admin.listAuditEvents(categories, text, maxCount);
  }

  @Override
  public void recordAuditEvent(AuditEvent event) {
    auditRecorder.recordEvent(event);
  }

  @Override
  public void requestDrain(int brokerId, Actor actor) {
    admin.submitCommand(new OperatorCommand.DrainBrokers(List.of(brokerId)), actor);
  }

  @Override
  public void requestMove(String topicName, int partitionIndex, int brokerId, Actor actor) {
    admin.requestMove(topicName, partitionIndex, brokerId, actor);
  }
}
