package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.log.PeerRequest;
import io.tidelog.log.TailKey;
import io.tidelog.metadata.protocol.TopicCommand;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class TailReadTest {
  @Test
  void reportsNoCorruptionWhenTheRingWrapsOverASegmentThatIsBeingRead() {
    var scenario = new Scenario(1, 1, 512 << 10, Map.of("cache.hot.bytes", "65536"));
    SimulatedCluster cluster = scenario.cluster;
    ReferenceLog reference = scenario.getReference();
    SimulatedProducer producer = scenario.createProducer(100);
    cluster.getObjects().setUnavailable(true);
    scenario.produceBytes(producer, 200_000, 10_000);
    cluster.getScheduler().runFor(1_000);

    SimulatedBroker broker = cluster.getBroker(0);
    broker.delayNextWorkerTask(30_000);
    var request =
        new PeerRequest.ReadTail(
            scenario.getPartition().walEpoch(),
            new TailKey(reference.getPartitionId(), scenario.getPartition().leaderEpoch()),
            0,
            reference.getEndOffset(),
            1);
    var response = broker.getLog().handlePeerRequest(request);
    for (int round = 0; round < 4; round++) {
      cluster.submitCommand(
          new TopicCommand.AdvanceLogStartOffsets(
              Map.of(reference.getPartitionId(), reference.getEndOffset())));
      scenario.produceBytes(producer, 100_000, 10_000);
    }
    var error =
        assertThrows(CompletionException.class, () -> cluster.getScheduler().awaitResult(response));
    assertInstanceOf(IOException.class, error.getCause());
  }
}
