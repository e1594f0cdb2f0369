package io.tidelog.system.history;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cli.http.NodeHttpClient;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.common.settings.Settings;
import io.tidelog.emulator.object.ObjectServiceNode;
import io.tidelog.system.PortRange;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WrongBucketTest {
  @Test
  void aBrokerKeepsItsRecordsInTheWalUntilItsBucketIsCorrected(@TempDir Path directory) {
    try (TestCluster cluster = TestCluster.startCluster(1, Map.of("flush.interval.ms", "200"));
        var ports = PortRange.acquireRange()) {
      Map<String, String> entries = new HashMap<>(cluster.getCluster().getClientEntries());
      String ownEndpoints =
          entries.put("object.endpoints", "http://127.0.0.1:" + ports.getBasePort());
      entries.put("object.port", String.valueOf(ports.getBasePort()));
      entries.put("data.directory", directory.toString());
      entries.put("object.service.faults.per.million", "0");
      var settings = new Settings(entries);
      try (var _ = ObjectServiceNode.startNode(settings, new PrometheusRegistry());
          var wrongBucket = new S3ObjectStore(settings, "test", 1)) {
        LocalNode broker = cluster.getBroker(0);
        broker.killProcess();
        cluster
            .getCluster()
            .setOverride("broker/object.endpoints", entries.get("object.endpoints"));
        broker.startProcess();
        var topic = new VerifiedTopic(cluster.getBootstrap(), "events", 1);
        topic.produceRecords(100);
        TestCluster.waitUntil(
            "the broker logs the mismatch",
            () ->
                assertDoesNotThrow(() -> Files.readString(broker.getLogFile()))
                    .contains("do not name the bucket of cluster"));
        assertEquals(NodeHttpClient.Health.NOT_READY, broker.checkHealth());

        broker.killProcess();
        cluster.getCluster().setOverride("broker/object.endpoints", ownEndpoints);
        broker.restartProcess();
        topic.verifyRecords();
        assertEquals(List.of(), wrongBucket.listObjects("", null).join().objects());
      }
    }
  }
}
