package io.tidelog.broker.transaction;

import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.common.ClusterClock;
import io.tidelog.common.Scheduler;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Broker;
import java.util.concurrent.Executor;

/** One broker's part in transactions, as a coordinator and as an owner. It does no I/O itself. */
final class TransactionService {
  final TransactionMarkerWriter markerWriter;
  final TransactionCoordinator coordinator;
  final PartitionVerifier verifier;
  final StalledOffsetCommits stalledCommits;

  /** Listens to the log, which must not have applied a view yet. */
  TransactionService(
      Settings settings,
      LogAccess logAccess,
      Scheduler scheduler,
      Executor loadExecutor,
      ClusterClock clock,
      ControllerAccess controller,
      TransactionRpc.Transport transport,
      OffsetsMarkerWriter offsetsWriter) {
    markerWriter = new TransactionMarkerWriter(logAccess, clock::getTimeMs, offsetsWriter);
    var markerSender =
        new TransactionMarkerSender(
            logAccess::getView,
            scheduler,
            transport.bindMethod(TransactionRpc.WRITE_MARKER, markerWriter::writeMarkers));
    coordinator =
        new TransactionCoordinator(
            settings, logAccess, scheduler, loadExecutor, clock, controller, markerSender);
    stalledCommits =
        new StalledOffsetCommits(
            partitionId -> {
              Broker leader = TopicLookup.findLeader(logAccess.getView(), partitionId);
              return leader == null ? StalledOffsetCommits.NO_COORDINATOR : leader.brokerEpoch();
            },
            scheduler::getTimeNs);
    verifier =
        new PartitionVerifier(
            logAccess::getView,
            transport.bindMethod(
                TransactionRpc.VERIFY_PARTITIONS,
                request -> {
                  stalledCommits.onVerification(request.producer(), request.partitionIds());
                  return coordinator.verifyPartitions(request);
                }));
    var aborter =
        new OrphanedTransactionAborter(
            logAccess::getView,
            scheduler,
            markerWriter,
            transport.bindMethod(
                TransactionRpc.FIND_ACTIVE_PRODUCERS, coordinator::findActiveProducers));
    logAccess.getLog().addListener(aborter);
    scheduler.execute(aborter::scheduleCheck);
  }
}
