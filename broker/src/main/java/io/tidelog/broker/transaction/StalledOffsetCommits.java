package io.tidelog.broker.transaction;

import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.KafkaRequest;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Releases a librdkafka producer that waits for a group coordinator which has left its metadata. It
 * sends no TxnOffsetCommit after AddOffsetsToTxn, and repeats its lookup only when a connection
 * opens or closes, at most once a second. The transaction coordinator therefore closes the idle
 * connection, and then its replacements. Thread-safe.
 */
final class StalledOffsetCommits {
  static final long NO_COORDINATOR = -1;
  static final long MAX_REPETITION_NS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_COMMIT_COUNT = 20_000;

  /** Several processes may share one. */
  private record ClientKey(InetAddress address, int nameHash) {}

  private static final class Commit {
    final ProducerIdentity producer;
    final long partitionId;
    final ClientKey clientKey;

    /** The epoch of the group coordinator's broker at which the client's request arrived. */
    long reachedBrokerEpoch = NO_COORDINATOR;

    Commit(ProducerIdentity producer, long partitionId, ClientKey clientKey) {
      this.producer = producer;
      this.partitionId = partitionId;
      this.clientKey = clientKey;
    }
  }

  private final LongUnaryOperator findBrokerEpoch;
  private final LongSupplier clockNs;
  private final LinkedHashMap<ProducerIdentity, Commit> commitsByProducer = new LinkedHashMap<>();
  private final LinkedHashMap<Commit, Long> closeTimesNs = new LinkedHashMap<>();

  /** {@code findBrokerEpoch} maps a partition id to its leader's epoch, or to NO_COORDINATOR. */
  StalledOffsetCommits(LongUnaryOperator findBrokerEpoch, LongSupplier clockNs) {
    this.findBrokerEpoch = findBrokerEpoch;
    this.clockNs = clockNs;
  }

  /** Follows a successful AddOffsetsToTxn for the group's {@code partitionId}. */
  synchronized void onOffsetsAdded(
      KafkaRequest request, ProducerIdentity producer, long partitionId) {
    if (!request.hasTrait(ClientTrait.WAITS_FOR_REMOVED_COORDINATOR)) {
      return;
    }
    // Only a transaction's first commit on a partition is verified.
    Commit previous = commitsByProducer.get(producer);
    Commit commit =
        previous != null && previous.partitionId == partitionId
            ? previous
            : new Commit(producer, partitionId, getClientKey(request));
    commitsByProducer.putLast(producer, commit);
    if (commitsByProducer.size() > MAX_COMMIT_COUNT) {
      commitsByProducer.pollFirstEntry();
    }
    request.client().setIdleCloseCondition(() -> tryStartClosing(commit));
  }

  /** The group coordinator verifies its partition when it receives TxnOffsetCommit. */
  synchronized void onVerification(ProducerIdentity producer, List<Long> partitionIds) {
    Commit commit = commitsByProducer.get(producer);
    if (commit != null && partitionIds.contains(commit.partitionId)) {
      commit.reachedBrokerEpoch = findBrokerEpoch.applyAsLong(commit.partitionId);
    }
  }

  synchronized void onTransactionEnd(ProducerIdentity producer) {
    commitsByProducer.remove(producer);
  }

  /** The replacement of a closed connection names no producer, and sends at most Metadata. */
  synchronized void onHandshake(KafkaRequest request) {
    removeExpiredCloses();
    if (closeTimesNs.isEmpty()) {
      return;
    }
    ClientKey clientKey = getClientKey(request);
    if (hasStalledCommit(clientKey)) {
      var client = request.client();
      long startNs = clockNs.getAsLong();
      client.setIdleCloseCondition(
          () ->
              client.hasOnlySetupRequests()
                  && clockNs.getAsLong() - startNs < MAX_REPETITION_NS
                  && hasStalledCommit(clientKey));
    }
  }

  private synchronized boolean tryStartClosing(Commit commit) {
    if (!isStalled(commit)) {
      return false;
    }
    closeTimesNs.putLast(commit, clockNs.getAsLong());
    removeExpiredCloses();
    return true;
  }

  private synchronized boolean hasStalledCommit(ClientKey clientKey) {
    removeExpiredCloses();
    return closeTimesNs.keySet().stream()
        .anyMatch(commit -> commit.clientKey.equals(clientKey) && isStalled(commit));
  }

  /** Is false during a takeover, in which the client would exhaust its lookup's retries. */
  private boolean isStalled(Commit commit) {
    long brokerEpoch = findBrokerEpoch.applyAsLong(commit.partitionId);
    return commit.equals(commitsByProducer.get(commit.producer))
        && brokerEpoch != NO_COORDINATOR
        && brokerEpoch != commit.reachedBrokerEpoch;
  }

  private void removeExpiredCloses() {
    while (!closeTimesNs.isEmpty()
        && clockNs.getAsLong() - closeTimesNs.firstEntry().getValue() >= MAX_REPETITION_NS) {
      closeTimesNs.pollFirstEntry();
    }
  }

  private static ClientKey getClientKey(KafkaRequest request) {
    return new ClientKey(
        request.context().clientAddress,
        Objects.hash(request.context().clientId(), request.context().clientInformation));
  }
}
