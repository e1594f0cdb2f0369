import java.io.IOException;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.ToIntFunction;
import java.util.stream.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.*;
import org.apache.kafka.common.message.*;
import org.apache.kafka.common.protocol.*;
import org.apache.kafka.common.utils.Utils;

/** Sends one group random membership, offset and transaction requests, and compares OffsetFetch with a model. Arguments: BOOTSTRAP DIRECTORY. */
final class GroupFuzz {
  static final Map<String, Integer> COUNTS = new ConcurrentSkipListMap<>();
  static Uuid topicId;
  final String groupId;
  final List<Wire> connections;
  final Random random = new Random();
  final Deque<String> history = new ArrayDeque<>();
  final Map<String, Member> members = new HashMap<>();
  /** A request without a response may take effect at any later time, so its value stays in lateOffsets. */
  final Set<Long> possibleOffsets = new HashSet<>(Set.of(-1L)), lateOffsets = new HashSet<>();
  int connectionIndex;
  long nextOffset, producerId = -1, pendingOffset = -1;
  short producerEpoch;
  boolean retried, pendingMayBeCancelled;
  Errors error;

  record Member(String kind, String id, String instanceId, int epoch, List<Integer> partitions) {}

  GroupFuzz(String groupId, String bootstrap) {
    this.groupId = groupId;
    connections = Stream.of(bootstrap.split(",")).map(address -> new Wire(address, 4000)).toList();
  }

  <T extends ApiMessage> T sendRequest(ApiMessage request, int version, ToIntFunction<T> getErrorCode) throws IOException {
    retried = false;
    for (int attempt = 0; attempt < 200; attempt++, retried = true, connectionIndex++) {
      T response;
      try {
        response = connections.get(connectionIndex % connections.size()).sendRequest(request, version);
      } catch (java.net.ConnectException _) {
        continue;
      }
      error = Errors.forCode((short) getErrorCode.applyAsInt(response));
      if (!Set.of(Errors.NOT_COORDINATOR, Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.COORDINATOR_NOT_AVAILABLE, Errors.CONCURRENT_TRANSACTIONS).contains(error)) {
        history.add(java.time.LocalTime.now() + " attempt=" + attempt + " " + request + " => " + response);
        if (history.size() > 25) history.removeFirst();
        COUNTS.merge(ApiKeys.forId(request.apiKey()) + " " + error, 1, Integer::sum);
        return response;
      }
      Utils.sleep(attempt < 3 ? 0 : 20);
    }
    throw new IOException("No coordinator for groupId=" + groupId);
  }

  void reportViolation(String text) {
    System.out.println("VIOLATION groupId=" + groupId + " " + text + "\n  " + String.join("\n  ", history));
  }

  void joinClassic(String memberId, String instanceId) throws IOException {
    var request = new JoinGroupRequestData().setGroupId(groupId).setMemberId(memberId).setGroupInstanceId(instanceId).setSessionTimeoutMs(1000)
        .setRebalanceTimeoutMs(100).setProtocolType(random.nextInt(15) == 0 ? "connect" : "consumer");
    request.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName(random.nextInt(15) == 0 ? "sticky" : "range")
        .setMetadata(Utils.toArray(ConsumerProtocol.serializeSubscription(new ConsumerPartitionAssignor.Subscription(List.of("source"))))));
    JoinGroupResponseData response = sendRequest(request, instanceId == null && random.nextBoolean() ? 3 : 9, JoinGroupResponseData::errorCode);
    if (error == Errors.NONE || error == Errors.MEMBER_ID_REQUIRED) members.put(response.memberId(), new Member("classic", response.memberId(), instanceId, response.generationId(), List.of()));
    if (error == Errors.NONE && random.nextInt(6) > 0) {
      var sync = new SyncGroupRequestData().setGroupId(groupId).setMemberId(response.memberId()).setGroupInstanceId(instanceId).setGenerationId(response.generationId());
      response.members().forEach(member -> sync.assignments().add(new SyncGroupRequestData.SyncGroupRequestAssignment().setMemberId(member.memberId()).setAssignment(
          Utils.toArray(ConsumerProtocol.serializeAssignment(new ConsumerPartitionAssignor.Assignment(List.of(new TopicPartition("source", sync.assignments().size()))))))));
      sendRequest(sync, 4, SyncGroupResponseData::errorCode);
    }
  }

  void sendHeartbeat(Member member, int epoch) throws IOException {
    if (member.kind.equals("consumer")) {
      var request = new ConsumerGroupHeartbeatRequestData().setGroupId(groupId).setMemberId(member.id).setInstanceId(member.instanceId).setMemberEpoch(epoch)
          .setTopicPartitions(epoch == 0 || member.partitions.isEmpty() ? List.of() : List.of(new ConsumerGroupHeartbeatRequestData.TopicPartitions().setTopicId(topicId).setPartitions(member.partitions)));
      if (epoch == 0 || random.nextInt(8) == 0) {
        boolean regex = random.nextInt(3) == 0;
        request.setRebalanceTimeoutMs(1000).setSubscribedTopicNames(regex ? List.of() : List.of("source")).setSubscribedTopicRegex(regex ? "sou.*" : "");
      }
      ConsumerGroupHeartbeatResponseData response = sendRequest(request, 1, ConsumerGroupHeartbeatResponseData::errorCode);
      if (error == Errors.NONE && epoch >= 0) members.put(member.id, new Member(member.kind, member.id, member.instanceId, response.memberEpoch(),
          response.assignment() == null ? member.partitions : response.assignment().topicPartitions().stream().flatMap(topic -> topic.partitions().stream()).toList()));
    } else {
      var request = new StreamsGroupHeartbeatRequestData().setGroupId(groupId).setMemberId(member.id).setMemberEpoch(epoch)
          .setActiveTasks(List.of()).setStandbyTasks(List.of()).setWarmupTasks(List.of());
      if (epoch == 0) request.setRebalanceTimeoutMs(1000).setProcessId(member.id).setTopology(new StreamsGroupHeartbeatRequestData.Topology().setSubtopologies(
          List.of(new StreamsGroupHeartbeatRequestData.Subtopology().setSubtopologyId("0").setSourceTopics(List.of("source")))));
      StreamsGroupHeartbeatResponseData response = sendRequest(request, 0, StreamsGroupHeartbeatResponseData::errorCode);
      if (error == Errors.NONE && epoch >= 0) members.put(member.id, new Member(member.kind, member.id, null, response.memberEpoch(), List.of()));
    }
  }

  <T extends ApiMessage> void changeOffset(long offset, ApiMessage request, int version, ToIntFunction<T> getErrorCode) throws IOException {
    boolean added = lateOffsets.add(offset), mayBeCancelled = pendingMayBeCancelled;
    pendingMayBeCancelled = true;
    sendRequest(request, version, getErrorCode);
    if (added) lateOffsets.remove(offset);
    if (error == Errors.NONE) {
      possibleOffsets.clear();
      pendingOffset = -1;
    }
    if (error == Errors.NONE || retried) possibleOffsets.add(offset);
    else pendingMayBeCancelled = mayBeCancelled;
  }

  void advanceTransaction() throws IOException {
    if (producerId < 0) {
      pendingOffset = -1;
      InitProducerIdResponseData identity = sendRequest(new InitProducerIdRequestData().setTransactionalId(groupId).setTransactionTimeoutMs(600_000), 4, InitProducerIdResponseData::errorCode);
      sendRequest(new TxnOffsetCommitRequestData().setTransactionalId(groupId).setGroupId(groupId).setProducerId(identity.producerId()).setProducerEpoch(identity.producerEpoch())
          .setTopics(List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic().setName("source").setPartitions(
              List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition().setCommittedOffset(++nextOffset))))), 5,
          (TxnOffsetCommitResponseData response) -> response.topics().getFirst().partitions().getFirst().errorCode());
      if (error == Errors.NONE) {
        producerId = identity.producerId();
        producerEpoch = identity.producerEpoch();
        pendingOffset = nextOffset;
        pendingMayBeCancelled = false;
      }
      return;
    }
    var request = new EndTxnRequestData().setTransactionalId(groupId).setProducerId(producerId).setProducerEpoch(producerEpoch).setCommitted(random.nextBoolean());
    boolean effective = request.committed() && pendingOffset >= 0;
    producerId = -1;
    if (effective) lateOffsets.add(pendingOffset);
    sendRequest(request, 5, EndTxnResponseData::errorCode);
    if (error != Errors.NONE) reportViolation("EndTxn failed");
    for (long deadlineMs = System.currentTimeMillis() + 90_000; fetchOffset(true).errorCode() != 0; Utils.sleep(20)) {
      if (System.currentTimeMillis() > deadlineMs) {
        reportViolation("the offset stays unstable");
        return;
      }
    }
    if (effective) {
      lateOffsets.remove(pendingOffset);
      if (!pendingMayBeCancelled) possibleOffsets.clear();
      possibleOffsets.add(pendingOffset);
    }
  }

  OffsetFetchResponseData.OffsetFetchResponsePartition fetchOffset(boolean stable) throws IOException {
    OffsetFetchResponseData response = sendRequest(new OffsetFetchRequestData().setGroupId(groupId).setRequireStable(stable).setTopics(List.of(
        new OffsetFetchRequestData.OffsetFetchRequestTopic().setName("source").setPartitionIndexes(List.of(0)))), 7, OffsetFetchResponseData::errorCode);
    if (error != Errors.NONE) {
      reportViolation("OffsetFetch failed");
      throw new IOException(error.name());
    }
    return response.topics().getFirst().partitions().getFirst();
  }

  void runStep() throws IOException {
    Member member = members.isEmpty() ? null : List.copyOf(members.values()).get(random.nextInt(members.size()));
    String instanceId = random.nextInt(4) == 0 ? "instance-" + random.nextInt(2) : null;
    int choice = random.nextInt(22);
    if (choice < 2) {
      joinClassic("", instanceId);
    } else if (choice < 5) {
      var joining = new Member(choice == 4 ? "streams" : "consumer", Uuid.randomUuid().toString(), choice == 4 ? null : instanceId, 0, List.of());
      members.put(joining.id, joining);
      sendHeartbeat(joining, 0);
      if (error != Errors.NONE) members.remove(joining.id);
    } else if (choice < 11 && member != null) {
      if (member.kind.equals("classic")) sendRequest(new LeaveGroupRequestData().setGroupId(groupId).setMembers(List.of(
          new LeaveGroupRequestData.MemberIdentity().setMemberId(member.id).setGroupInstanceId(member.instanceId))), 4, LeaveGroupResponseData::errorCode);
      else sendHeartbeat(member, member.instanceId != null && random.nextBoolean() ? -2 : -1);
      members.remove(member.id);
    } else if (choice < 15 && member != null) {
      if (member.kind.equals("classic")) joinClassic(member.id, member.instanceId); else sendHeartbeat(member, member.epoch);
    } else if (choice == 15 || choice == 16) {
      changeOffset(++nextOffset, new OffsetCommitRequestData().setGroupId(groupId).setMemberId(member == null ? "" : member.id).setGenerationIdOrMemberEpoch(member == null ? -1 : member.epoch)
          .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic().setName("source").setPartitions(
              List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedOffset(nextOffset).setCommittedMetadata("m".repeat(random.nextInt(3))))))), 9,
          (OffsetCommitResponseData response) -> response.topics().getFirst().partitions().getFirst().errorCode());
    } else if (choice == 17 || choice == 18) {
      advanceTransaction();
    } else if (choice == 19 && random.nextInt(4) == 0) {
      changeOffset(-1, new DeleteGroupsRequestData().setGroupsNames(List.of(groupId)), 2, (DeleteGroupsResponseData response) -> response.results().iterator().next().errorCode());
    } else if (choice == 20 && random.nextInt(4) == 0) {
      var request = new OffsetDeleteRequestData().setGroupId(groupId);
      request.topics().add(new OffsetDeleteRequestData.OffsetDeleteRequestTopic().setName("source").setPartitions(List.of(new OffsetDeleteRequestData.OffsetDeleteRequestPartition())));
      changeOffset(-1, request, 0, (OffsetDeleteResponseData response) -> response.errorCode() != 0 ? response.errorCode() : response.topics().iterator().next().partitions().iterator().next().errorCode());
    } else if (choice == 21) {
      var description = sendRequest(new ConsumerGroupDescribeRequestData().setGroupIds(List.of(groupId)), 1, (ConsumerGroupDescribeResponseData response) -> response.groups().getFirst().errorCode());
      List<Integer> owned = description.groups().getFirst().members().stream().flatMap(entry -> entry.assignment().topicPartitions().stream()).flatMap(topic -> topic.partitions().stream()).toList();
      if (Set.copyOf(owned).size() < owned.size()) reportViolation("a partition has two owners");
    }
    long offset = fetchOffset(false).committedOffset();
    if (!possibleOffsets.contains(offset) && !lateOffsets.contains(offset)) {
      reportViolation("offset=" + offset + ", expected one of " + possibleOffsets);
      possibleOffsets.add(offset);
    }
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[1]);
    Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0], "request.timeout.ms", 3000, "default.api.timeout.ms", 10_000));
    topicId = admin.createTopics(List.of(new NewTopic("source", 8, (short) 1))).topicId("source").get();
    admin.listConsumerGroupOffsets("initial").all().get();
    admin.fenceProducers(List.of("initial")).all().get();
    Map<String, Double> progressTimes = new ConcurrentHashMap<>();
    IntStream.range(0, 10_000).mapToObj(index -> "group-" + index).filter(id -> Utils.abs(id.hashCode()) % 50 < 2).limit(24).forEach(id -> Thread.ofPlatform().start(() -> {
      progressTimes.put(id, 0.0);
      for (var fuzz = new GroupFuzz(id, arguments[0]); ; Utils.sleep(20)) {
        try {
          fuzz.runStep();
          progressTimes.put(id, System.nanoTime() / 1e9);
        } catch (IOException error) {
          fuzz.history.add(error.toString());
          fuzz.connectionIndex++;
        }
      }
    }));
    Files.writeString(directory.resolve("librdkafka.progress"), "{}");
    for (var random = new Random(); !Files.exists(directory.resolve("stop")); Thread.sleep(Integer.getInteger("move.interval.ms"))) {
      Files.writeString(directory.resolve("java.new"), progressTimes.entrySet().stream().map(entry -> '"' + entry.getKey() + "\":" + entry.getValue()).collect(Collectors.joining(",", "{", "}")));
      Files.move(directory.resolve("java.new"), directory.resolve("java.progress"), StandardCopyOption.ATOMIC_MOVE);
      admin.alterPartitionReassignments(Map.of(new TopicPartition(random.nextInt(4) == 0 ? "__transaction_state" : "__consumer_offsets", random.nextInt(2)),
          Optional.of(new NewPartitionReassignment(List.of(random.nextInt(3))))));
    }
    System.out.println("COUNTS " + COUNTS);
    Runtime.getRuntime().halt(0);
  }
}
