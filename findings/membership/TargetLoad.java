import java.io.*;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.*;
import org.apache.kafka.common.protocol.*;
import org.apache.kafka.common.requests.*;

/**
 * Runs 500 KIP-848 groups with 5,000 members on 1,500 topics, without fetching. Three groups subscribe to every topic, and the others to three.
 * Arguments: PORT LARGE_GROUP_MEMBER_COUNT.
 */
public class TargetLoad {
  static final Map<String, Integer> errorCounts = new ConcurrentSkipListMap<>();
  static final Map<String, Long> completionTimesMs = new ConcurrentHashMap<>();
  static int bootstrapPort;

  static class Member {
    final String id = Uuid.randomUuid().toString();
    int epoch;
    List<ConsumerGroupHeartbeatResponseData.TopicPartitions> assignment = List.of();
  }

  public static void main(String[] arguments) throws Exception {
    bootstrapPort = Integer.parseInt(arguments[0]);
    int largeCount = Integer.parseInt(arguments[1]);
    var topics = IntStream.range(0, 1500).mapToObj("telemetry.vehicle-%04d"::formatted).toList();
    var admin = Admin.create(Map.of("bootstrap.servers", "127.0.0.1:" + bootstrapPort));
    for (int index = 0; index < 1500; index += 100) {
      admin.createTopics(topics.subList(index, index + 100).stream().map(name -> new NewTopic(name, 27, (short) 3)).toList()).all().get();
    }
    for (int index = 0; index < 500; index++) {
      String groupId = "group-" + index;
      var subscription = index < 3 ? topics : topics.subList(3 * index, 3 * index + 3);
      int memberCount = index < 3 ? largeCount : Math.ceilDiv(5000 - 3 * largeCount, 497);
      Thread.startVirtualThread(() -> runGroup(groupId, subscription, memberCount));
    }
    while (true) {
      Thread.sleep(5000);
      long count = completionTimesMs.values().stream().filter(timeMs -> System.currentTimeMillis() - timeMs < 15000).count();
      System.out.println(java.time.LocalTime.now() + " completeGroupCount=" + count + " " + errorCounts);
    }
  }

  static ApiMessage callApi(Socket socket, ApiMessage request, int version) throws IOException {
    var header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "target-load", 1);
    ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    socket.setSoTimeout(30000);
    socket.getOutputStream().write(ByteBuffer.allocate(4 + body.remaining()).putInt(body.remaining()).put(body).array());
    var input = new DataInputStream(socket.getInputStream());
    return AbstractResponse.parseResponse(ByteBuffer.wrap(input.readNBytes(input.readInt())), header).data();
  }

  static boolean checkError(String operation, short errorCode) {
    Errors error = Errors.forCode(errorCode);
    if (error == Errors.NOT_COORDINATOR) throw error.exception();
    if (error != Errors.NONE) errorCounts.merge(operation + ":" + error, 1, Integer::sum);
    return error == Errors.NONE;
  }

  static void runGroup(String groupId, List<String> topics, int memberCount) {
    var members = IntStream.range(0, memberCount).mapToObj(_ -> new Member()).toList();
    for (long offset = 0; ; org.apache.kafka.common.utils.Utils.sleep(1000)) {
      try {
        int port;
        try (var socket = new Socket("127.0.0.1", bootstrapPort)) {
          port = ((FindCoordinatorResponseData) callApi(socket, new FindCoordinatorRequestData().setKey(groupId), 3)).port();
        }
        try (var socket = new Socket("127.0.0.1", port)) {
          for (; ; Thread.sleep(4000 + ThreadLocalRandom.current().nextInt(2000))) {
            int committedCount = 0;
            long nextOffset = ++offset;
            if (memberCount <= 20) {
              for (Member member : members) committedCount += runMember(socket, groupId, topics, member, nextOffset);
            } else {
              committedCount = members.stream().gather(Gatherers.windowFixed(20)).gather(Gatherers.mapConcurrent(100, window -> {
                try (var windowSocket = new Socket("127.0.0.1", port)) {
                  int count = 0;
                  for (Member member : window) count += runMember(windowSocket, groupId, topics, member, nextOffset);
                  return count;
                } catch (IOException error) {
                  throw new UncheckedIOException(error);
                }
              })).mapToInt(count -> count).sum();
            }
            if (committedCount == 27 * topics.size() && members.stream().allMatch(member -> member.epoch > 0)) {
              completionTimesMs.put(groupId, System.currentTimeMillis());
            }
          }
        }
      } catch (Exception error) {
        errorCounts.merge(error.getClass().getSimpleName(), 1, Integer::sum);
      }
    }
  }

  /** Sends a heartbeat and a commit, and returns the number of committed partitions. */
  static int runMember(Socket socket, String groupId, List<String> topics, Member member, long offset) throws IOException {
    var request = new ConsumerGroupHeartbeatRequestData().setGroupId(groupId).setMemberId(member.id).setMemberEpoch(member.epoch)
        .setTopicPartitions(member.assignment.stream().map(topic ->
            new ConsumerGroupHeartbeatRequestData.TopicPartitions().setTopicId(topic.topicId()).setPartitions(topic.partitions())).toList());
    if (member.epoch == 0) request.setRebalanceTimeoutMs(300000).setSubscribedTopicNames(topics);
    var response = (ConsumerGroupHeartbeatResponseData) callApi(socket, request, 1);
    if (!checkError("heartbeat", response.errorCode())) {
      if (response.errorCode() == Errors.UNKNOWN_MEMBER_ID.code() || response.errorCode() == Errors.FENCED_MEMBER_EPOCH.code()) {
        member.epoch = 0;
        member.assignment = List.of();
      }
      return 0;
    }
    member.epoch = response.memberEpoch();
    if (response.assignment() != null) member.assignment = response.assignment().topicPartitions();
    var commit = new OffsetCommitRequestData().setGroupId(groupId).setMemberId(member.id).setGenerationIdOrMemberEpoch(member.epoch);
    for (var topic : member.assignment) {
      commit.topics().add(new OffsetCommitRequestData.OffsetCommitRequestTopic().setTopicId(topic.topicId()).setPartitions(topic.partitions().stream()
          .map(index -> new OffsetCommitRequestData.OffsetCommitRequestPartition().setPartitionIndex(index).setCommittedOffset(offset)).toList()));
    }
    return commit.topics().isEmpty() ? 0 : (int) ((OffsetCommitResponseData) callApi(socket, commit, 10)).topics().stream()
        .flatMap(topic -> topic.partitions().stream()).filter(partition -> checkError("commit", partition.errorCode())).count();
  }
}
