package io.tidelog.system.history;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cli.http.NodeHttpClient;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cloud.object.BucketMarkers;
import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.object.ObjectStore.ObjectSummary;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.common.settings.Settings;
import io.tidelog.emulator.object.ObjectServiceNode;
import io.tidelog.metadata.protocol.HistoryQuery;
import io.tidelog.system.CommandRun;
import io.tidelog.system.PortRange;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WrongBucketTest {
  @Test
  void aBrokerKeepsItsRecordsInTheWalUntilItsBucketIsCorrected(@TempDir Path directory) {
    verifyUploadsAreRefused(directory, false, "do not name the bucket of cluster");
  }

  @Test
  void aBrokerUploadsNothingToACopyOfTheBucket(@TempDir Path directory) {
    verifyUploadsAreRefused(directory, true, "name different copies of the bucket");
  }

  @Test
  void aBrokerUploadsThroughAnotherUrlOfTheSameEndpoint() {
    try (TestCluster cluster = TestCluster.startCluster(1, Map.of("flush.interval.ms", "200"));
        var admin = cluster.createClusterAdmin()) {
      String endpoints = cluster.getCluster().getClientEntries().get("object.endpoints");
      assertTrue(endpoints.contains("127.0.0.1"), endpoints);
      cluster.getBroker(0).killProcess();
      cluster
          .getCluster()
          .setOverride("broker/object.endpoints", endpoints.replace("127.0.0.1", "localhost"));
      cluster.getBroker(0).restartProcess();
      var topic = new VerifiedTopic(cluster.getBootstrap(), "events", 1);
      topic.produceRecords(100);
      TestCluster.waitUntil(
          "the records are uploaded",
          () ->
              admin.runQuery(new HistoryQuery.DescribeHistory()).partitions().size() > 0
                  && admin.describeCluster().brokers().getFirst().unuploadedBytes() == 0);
      topic.verifyRecords();
    }
  }

  private static void verifyUploadsAreRefused(
      Path directory, boolean copyMarker, String expectedError) {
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
        List<String> markerKeys = new ArrayList<>();
        if (copyMarker) {
          try (var admin = cluster.createClusterAdmin()) {
            markerKeys.add(new BucketMarkers(wrongBucket, admin.fetchView().clusterId()).getKey(0));
          }
          wrongBucket.putObject(markerKeys.getFirst(), new ByteArrayBody(new byte[1])).join();
        }
        Map<String, String> environment = new HashMap<>();
        for (String key : cluster.getCluster().getClientEntries().keySet()) {
          environment.put(
              "TIDELOG_" + key.toUpperCase(Locale.ROOT).replace('.', '_'), entries.get(key));
        }
        CommandRun.startCommand(environment, "history", "repair")
            .assertExitCode(1)
            .assertErrorContains(expectedError);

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
                    .contains(expectedError));
        assertEquals(NodeHttpClient.Health.NOT_READY, broker.checkHealth());

        broker.killProcess();
        cluster.getCluster().setOverride("broker/object.endpoints", ownEndpoints);
        broker.restartProcess();
        topic.verifyRecords();
        // The kill may have interrupted a probe of the copy.
        assertEquals(
            markerKeys,
            wrongBucket.listObjects("", null).join().objects().stream()
                .map(ObjectSummary::key)
                .filter(key -> !(copyMarker && key.startsWith("access-probe-")))
                .toList());
      }
    }
  }
}
