package io.tidelog.broker.transaction;

import io.tidelog.broker.admin.TopicCreator;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.group.OffsetCommitVerifier;
import io.tidelog.broker.network.ApiRegistry;
import io.tidelog.common.ClusterClock;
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
  private final ClusterClock clock;
  private final TransactionService service;
  private final TransactionRpc.RpcTransport transport;

  public TransactionApis(
      Settings settings,
      LogAccess logAccess,
      Scheduler scheduler,
      Executor loadExecutor,
      ClusterClock clock,
      ControllerAccess controller,
      RpcServer rpcServer,
      RpcClient rpcClient,
      OffsetsMarkerWriter offsetsWriter) {
    this.logAccess = logAccess;
    this.clock = clock;
    var pendingCalls = new PendingPeerCalls();
    logAccess.getLog().addListener(pendingCalls);
    transport =
        new TransactionRpc.RpcTransport(
            settings.getValue(NodeSettings.NODE_ID), rpcServer, rpcClient, pendingCalls);
    service =
        new TransactionService(
            settings,
            logAccess,
            scheduler,
            loadExecutor,
            clock,
            controller,
            transport,
            offsetsWriter);
  }

  public OffsetCommitVerifier getOffsetCommitVerifier() {
    return service.verifier;
  }

  public void registerHandlers(ApiRegistry registry, TopicCreator topicCreator, Executor executor) {
    registry.registerFeature("transaction.version", 2);
    registry.setTransactionVerifier(service.verifier);
    registry.setProducerIdAllocator(
        () -> service.coordinator.allocateProducer().thenApply(ProducerIdentity::id));
    registry.setHandshakeListener(service.stalledCommits::onHandshake);

    var producers =
        new ProducerHandlers(service.coordinator, logAccess, topicCreator, service.stalledCommits);
    registry.registerHandler(ApiKeys.INIT_PRODUCER_ID, 0, 5, producers::initProducerId);
    // Later versions of AddPartitionsToTxn are for Kafka's own brokers.
    registry.registerHandler(ApiKeys.ADD_PARTITIONS_TO_TXN, 0, 3, producers::addPartitions);
    registry.registerHandler(ApiKeys.ADD_OFFSETS_TO_TXN, 0, 4, producers::addOffsets);
    registry.registerHandler(ApiKeys.END_TXN, 0, 5, producers::endTransaction);

    var admin =
        new TransactionAdminHandlers(
            service.coordinator,
            service.markerWriter,
            logAccess,
            clock::getTimeMs,
            executor,
            transport);
    registry.registerHandler(
        ApiKeys.LIST_TRANSACTIONS,
        0,
        2,
        request -> {
          JoinedBrokerNotice.watchBrokers(request.client(), logAccess::getView);
          return admin.listTransactions(request);
        });
    registry.registerHandler(ApiKeys.DESCRIBE_TRANSACTIONS, 0, 0, admin::describeTransactions);
    registry.registerHandler(ApiKeys.DESCRIBE_PRODUCERS, 0, 0, admin::describeProducers);
    registry.registerHandler(ApiKeys.WRITE_TXN_MARKERS, 1, 2, admin::writeMarkers);
  }
}
