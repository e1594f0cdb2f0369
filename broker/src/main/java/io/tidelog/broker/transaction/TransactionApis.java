package io.tidelog.broker.transaction;

import io.tidelog.broker.admin.TopicCreator;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.group.OffsetCommitVerifier;
import io.tidelog.broker.network.ApiRegistry;
import io.tidelog.common.Scheduler;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcServer;
import java.util.concurrent.Executor;
import org.apache.kafka.common.protocol.ApiKeys;

/** Assembles the transaction coordinator, and registers its Kafka and node RPC handlers. */
public final class TransactionApis {
  private final LogAccess logAccess;
  private final Scheduler scheduler;
  private final MarkerWriter markerWriter;
  private final TransactionCoordinator coordinator;
  private final PartitionVerifier verifier;

  public TransactionApis(
      Settings settings,
      LogAccess logAccess,
      Scheduler scheduler,
      ControllerAccess controller,
      RpcServer rpcServer,
      RpcClient rpcClient,
      OffsetsMarkerWriter offsetsWriter) {
    this.logAccess = logAccess;
    this.scheduler = scheduler;
    int brokerId = settings.getValue(NodeSettings.NODE_ID);
    markerWriter = new MarkerWriter(logAccess, scheduler::getWallTimeMs, offsetsWriter);
    var markerSender =
        new MarkerSender(
            logAccess::getView,
            scheduler,
            TransactionRpc.bindMethod(
                TransactionRpc.WRITE_MARKER,
                markerWriter::writeMarkers,
                brokerId,
                rpcServer,
                rpcClient));
    coordinator =
        new TransactionCoordinator(settings, logAccess, scheduler, controller, markerSender);
    verifier =
        new PartitionVerifier(
            logAccess::getView,
            TransactionRpc.bindMethod(
                TransactionRpc.VERIFY_PARTITIONS,
                coordinator::verifyPartitions,
                brokerId,
                rpcServer,
                rpcClient));
  }

  public OffsetCommitVerifier getOffsetCommitVerifier() {
    return verifier;
  }

  public void registerHandlers(ApiRegistry registry, TopicCreator topicCreator, Executor executor) {
    registry.registerFeature("transaction.version", 2);
    registry.setTransactionVerifier(verifier);

    var producers = new ProducerHandlers(coordinator, logAccess, topicCreator);
    registry.registerHandler(ApiKeys.INIT_PRODUCER_ID, 0, 5, producers::initProducerId);
    // Later versions of AddPartitionsToTxn are for Kafka's own brokers.
    registry.registerHandler(ApiKeys.ADD_PARTITIONS_TO_TXN, 0, 3, producers::addPartitions);
    registry.registerHandler(ApiKeys.ADD_OFFSETS_TO_TXN, 0, 4, producers::addOffsets);
    registry.registerHandler(ApiKeys.END_TXN, 0, 5, producers::endTransaction);

    var admin =
        new TransactionAdminHandlers(
            coordinator, markerWriter, logAccess, scheduler::getWallTimeMs, executor);
    registry.registerHandler(ApiKeys.LIST_TRANSACTIONS, 0, 2, admin::listTransactions);
    registry.registerHandler(ApiKeys.DESCRIBE_TRANSACTIONS, 0, 0, admin::describeTransactions);
    registry.registerHandler(ApiKeys.DESCRIBE_PRODUCERS, 0, 0, admin::describeProducers);
    registry.registerHandler(ApiKeys.WRITE_TXN_MARKERS, 1, 2, admin::writeMarkers);
  }
}
