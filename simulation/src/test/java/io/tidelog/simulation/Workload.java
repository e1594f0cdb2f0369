package io.tidelog.simulation;

import static io.tidelog.simulation.ClusterConfiguration.drawValue;

import io.tidelog.simulation.SimulatedProducer.Mode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Open-loop producers and readers on every partition of a cluster, including later ones. */
final class Workload {
  private record Client(SimulatedProducer producer, boolean internal) {}

  private static final int MAX_INTERNAL_BATCH_BYTES = 200;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final long meanIntervalNs;
  private final int maxBatchBytes;
  private final List<Client> clients = new ArrayList<>();
  private final List<SimulatedReader> readers = new ArrayList<>();
  private boolean stopped;

  Workload(SimulatedCluster cluster, long meanIntervalMs, int maxBatchBytes) {
    this.cluster = cluster;
    this.random = cluster.getRandom();
    this.meanIntervalNs = meanIntervalMs * 1_000_000;
    this.maxBatchBytes = maxBatchBytes;
    cluster.getClientProcess().execute(this::runStep);
  }

  void stopLoad() {
    stopped = true;
  }

  /** Stops the load, and waits until each producer has had one more batch acknowledged. */
  void finishProducers() {
    stopLoad();
    addClients();
    cluster.runUntil("the pending batches are acknowledged", this::isIdle);
    clients.forEach(client -> client.producer().produceBatch(MAX_INTERNAL_BATCH_BYTES));
    cluster.runUntil("a new batch is acknowledged", this::isIdle);
  }

  void readAllPartitions() {
    CompletableFuture<Void> reads =
        CompletableFuture.allOf(
            readers.stream()
                .map(SimulatedReader::readWholeLog)
                .toArray(CompletableFuture<?>[]::new));
    cluster.runUntil("every partition is read", reads::isDone);
  }

  private boolean isIdle() {
    return clients.stream().allMatch(client -> client.producer().isIdle());
  }

  private void addClients() {
    while (readers.size() < cluster.getReferences().size()) {
      ReferenceLog reference = cluster.getReferences().get(readers.size());
      readers.add(new SimulatedReader(cluster, reference));
      boolean internal = reference.getTopic().isInternal();
      for (Mode mode :
          internal
              ? List.of(Mode.PLAIN, Mode.TRANSACTIONAL)
              : List.of(Mode.IDEMPOTENT, drawValue(random, Mode.values()), Mode.TRANSACTIONAL)) {
        clients.add(
            new Client(new SimulatedProducer(cluster, reference, mode, clients.size()), internal));
      }
    }
  }

  private void runStep() {
    if (stopped) {
      return;
    }
    cluster
        .getClientProcess()
        .scheduleNs((long) (random.nextExponential() * meanIntervalNs), this::runStep);
    addClients();
    if (clients.isEmpty()) {
      return;
    }
    Client client = cluster.drawElement(clients);
    int choice = random.nextInt(100);
    if (choice < 25) {
      cluster.drawElement(readers).sendRequests();
    } else if (choice < 45) {
      client.producer().endTransaction();
    } else if (choice == 45) {
      client.producer().bumpEpoch();
    } else {
      for (int count = drawValue(random, 1, 1, 2, 5); count > 0; count--) {
        client
            .producer()
            .produceBatch(
                random.nextInt(8, client.internal() ? MAX_INTERNAL_BATCH_BYTES : maxBatchBytes));
      }
    }
  }
}
