package io.tidelog.cli.console;

import io.tidelog.broker.inspection.BatchInspection;
import io.tidelog.broker.inspection.BrokerInspection;
import io.tidelog.cli.diagnosis.Diagnosis;
import io.tidelog.cli.health.HealthSample;
import io.tidelog.metadata.model.Actor;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterView;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the console reads from and does to a cluster. Calls block, and throw OperationException on
 * failure. Its cause is a TimeoutException if the outcome is unknown.
 */
public interface ConsoleBackend {
  HealthSample sampleHealth();

  Diagnosis takeDiagnosis();

  ClusterView fetchView();

  ClusterStatus describeCluster();

  /** Returns the target broker of each incomplete manual move, by partition id. */
  Map<Long, Integer> listReassignments();

  /** Returns the offsets of those {@code brokers} that answer in time. */
  Collection<BrokerInspection.Offsets> fetchOffsets(Collection<Broker> brokers);

  /** Returns some batches from {@code offset}, or none at the end. The caller releases them. */
  BatchInspection.Batches readBatches(Broker owner, long partitionId, long offset);

  /** Returns the latest events that contain {@code text}, the newest first. */
  List<AuditEvent> listAuditEvents(Set<AuditEvent.Category> categories, String text, int maxCount);

  /** Does not block. */
  void recordAuditEvent(AuditEvent event);

  void requestDrain(int brokerId, Actor actor);

  void requestMove(String topicName, int partitionIndex, int brokerId, Actor actor);
}
