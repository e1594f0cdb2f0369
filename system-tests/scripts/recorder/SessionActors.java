import java.io.IOException;
import java.util.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.*;

/** Fetches many partitions with and without a session, and asks for Metadata and the ends of leader epochs. */
final class SessionActors {
  static void startActors() {
    for (String route : List.of("owner", "home", "reader")) {
      var wires = WireActors.openWires(12_000, route);
      Recorder.startActor("session-" + route, 50, () -> runSession(Recorder.chooseElement(wires)));
    }
    var wires = WireActors.openWires(2500);
    Recorder.startActor("discovery", 100, () -> {
      double startTime = Recorder.getTime();
      Wire wire = Recorder.chooseElement(wires);
      requestMetadata(wire);
      requestEpochEnds(wire);
      Recorder.reportProgress(startTime);
    });
  }

  static void runSession(Wire wire) throws Exception {
    Map<TopicPartition, Long> positions = new LinkedHashMap<>();
    int maxDistance = Recorder.chooseInt(5) == 0 ? 600 : 10;
    for (TopicPartition partition : Recorder.listPartitions()) {
      positions.put(partition, Math.max(0, WireActors.END_OFFSETS.getOrDefault(partition, 0L) - Recorder.chooseInt(maxDistance)));
    }
    boolean committed = Recorder.chooseInt(2) == 0;
    boolean usesSession = Recorder.chooseInt(3) > 0;
    Set<TopicPartition> changed = new HashSet<>();
    List<TopicPartition> forgotten = new ArrayList<>();
    for (int index = 0, sessionId = 0, epoch = 0; index < 20 && !positions.isEmpty() && !Recorder.stopping; index++) {
      var request = new FetchRequestData().setMaxWaitMs(Recorder.chooseInt(3) * 100).setMinBytes(Recorder.chooseElement(List.of(0, 1, 1, 50_000)))
          .setMaxBytes(Recorder.chooseElement(List.of(20_000, 600_000, 8 << 20))).setIsolationLevel((byte) (committed ? 1 : 0))
          .setSessionId(sessionId).setSessionEpoch(usesSession ? epoch : -1);
      for (TopicPartition partition : sessionId == 0 ? positions.keySet() : changed) {
        request.topics().add(new FetchRequestData.FetchTopic().setTopic(partition.topic()).setPartitions(List.of(new FetchRequestData.FetchPartition()
            .setPartition(partition.partition()).setFetchOffset(positions.get(partition)).setPartitionMaxBytes(1 << 20))));
      }
      for (TopicPartition partition : sessionId == 0 ? List.<TopicPartition>of() : forgotten) {
        request.forgottenTopicsData().add(new FetchRequestData.ForgottenTopic().setTopic(partition.topic()).setPartitions(List.of(partition.partition())));
      }
      changed.clear();
      forgotten.clear();
      double startTime = Recorder.getTime();
      FetchResponseData response = wire.sendRequest(request, 12);
      sessionId = response.errorCode() == 0 ? response.sessionId() : 0;
      epoch = sessionId == 0 ? 0 : epoch + 1;
      for (var topic : response.responses()) {
        for (var data : topic.partitions()) {
          var partition = new TopicPartition(topic.topic(), data.partitionIndex());
          var result = WireActors.recordFetchResult(wire, partition, positions.get(partition), committed, null, startTime, data);
          if (result == null || result.nextOffset() < 0) {
            positions.remove(partition);
            forgotten.add(partition);
          } else if (positions.put(partition, result.nextOffset()) != result.nextOffset()) {
            changed.add(partition);
          }
        }
      }
      Recorder.reportProgress(startTime);
      Thread.sleep(Recorder.chooseInt(400));
    }
  }

  static void requestMetadata(Wire wire) throws IOException {
    double startTime = Recorder.getTime();
    MetadataResponseData response = wire.sendRequest(new MetadataRequestData().setAllowAutoTopicCreation(false).setTopics(Recorder.chooseInt(2) == 0 ? null
        : Recorder.PARTITION_COUNTS.keySet().stream().map(name -> new MetadataRequestData.MetadataRequestTopic().setName(name)).toList()), 12);
    Recorder.recordEvent("metadata", startTime, "broker", wire.route + "/" + wire.address, "broker_count", response.brokers().size(),
        "unlisted_leaders", response.topics().stream().flatMap(topic -> topic.partitions().stream()).map(partition -> partition.leaderId())
            .filter(id -> id >= 0 && response.brokers().find(id) == null).distinct().toList(),
        "missing_topics", Recorder.PARTITION_COUNTS.keySet().stream()
            .filter(name -> response.topics().find(name) == null || response.topics().find(name).errorCode() == 3).toList());
  }

  static void requestEpochEnds(Wire wire) throws IOException {
    var request = new OffsetForLeaderEpochRequestData().setReplicaId(-1);
    var topic = new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic().setTopic("plain");
    List<TopicPartition> partitions = Recorder.listPartitions("plain");
    partitions.forEach(partition -> topic.partitions().add(new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition().setPartition(partition.partition())
        .setLeaderEpoch(Math.max(1, WireActors.LEADER_EPOCHS.getOrDefault(partition, 1) - Recorder.chooseInt(2)))));
    request.topics().add(topic);
    double startTime = Recorder.getTime();
    for (var result : wire.<OffsetForLeaderEpochResponseData>sendRequest(request, 4).topics().find("plain").partitions()) {
      if (result.errorCode() == 0) {
        Recorder.recordEvent("epoch_end", startTime, "partition", partitions.get(result.partition()), "offset", result.endOffset(),
            "epoch", topic.partitions().get(result.partition()).leaderEpoch(), "broker", wire.route + "/" + wire.address);
      }
    }
  }
}
