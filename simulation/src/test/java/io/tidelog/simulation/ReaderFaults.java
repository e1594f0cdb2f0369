package io.tidelog.simulation;

import static io.tidelog.simulation.ClusterConfiguration.drawValue;

import java.util.random.RandomGenerator;

/** Runs a reader, and kills it, pauses it or cuts it off from a node, for up to seconds. */
final class ReaderFaults {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private boolean stopped;

  ReaderFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.getRandom();
    startReader();
    scheduleFault();
  }

  /** The current fault still ends by itself. */
  void stopFaults() {
    stopped = true;
  }

  private void startReader() {
    cluster.setReader(new SimulatedReaderNode(cluster, 0, drawValue(random, 0, 4 << 10, 1 << 20)));
  }

  private void scheduleFault() {
    cluster
        .getScheduler()
        .scheduleMs(
            random.nextLong(4_000),
            () -> {
              if (!stopped) {
                Runnable repair = injectFault();
                cluster
                    .getScheduler()
                    .scheduleMs(
                        random.nextLong(drawValue(random, 300L, 3_000L, 12_000L)),
                        () -> {
                          repair.run();
                          scheduleFault();
                        });
              }
            });
  }

  private Runnable injectFault() {
    SimulatedProcess process = cluster.findReader().getProcess();
    int choice = random.nextInt(6);
    if (choice == 0) {
      process.killProcess(random.nextBoolean());
      return this::startReader;
    }
    if (choice == 1) {
      process.setPaused(true);
      return () -> process.setPaused(false);
    }
    String peerName =
        choice < 4
            ? SimulatedController.NODE_NAME
            : cluster.drawElement(cluster.getBrokers()).getProcess().getNodeName();
    String senderName = choice % 2 == 0 ? peerName : process.getNodeName();
    String receiverName = choice % 2 == 0 ? process.getNodeName() : peerName;
    cluster.getTrace().printMessage("Blocking " + senderName + " to " + receiverName);
    cluster.getNetwork().blockLink(senderName, receiverName);
    return () -> cluster.getNetwork().unblockLink(senderName, receiverName);
  }
}
