import java.io.*;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.*;
import org.apache.kafka.common.message.*;
import org.apache.kafka.common.protocol.*;
import org.apache.kafka.common.requests.*;
import org.apache.kafka.common.utils.Utils;

/**
 * Sends random classic, KIP-848 and streams requests to one group per thread, between commits, topic changes and moves.
 * Checks the offsets after each step, that a move changes no description, and that assignments converge.
 * Arguments: BOOTSTRAP DURATION_SECONDS THREAD_COUNT MOVES_ENABLED.
 */
public class GroupHistory {
  static class Member {
    String id = Uuid.randomUuid().toString(), protocol, instanceId, pattern;
    int epoch;
    List<String> topics;
    List<ConsumerGroupHeartbeatRequestData.TopicPartitions> partitions = List.of();
    List<StreamsGroupHeartbeatRequestData.TaskIds> tasks = List.of();
  }

  static final Map<String, Integer> COUNTS = new ConcurrentSkipListMap<>();
  static final Set<Errors> RETRIED = EnumSet.of(Errors.NOT_COORDINATOR, Errors.COORDINATOR_NOT_AVAILABLE, Errors.REQUEST_TIMED_OUT,
      Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.CONCURRENT_TRANSACTIONS, Errors.UNSTABLE_OFFSET_COMMIT);
  static Admin admin;
  static int bootstrapPort;
  static boolean movesEnabled;
  final Random random = new Random();
  final String group;
  final List<String> topics, history = new ArrayList<>();
  final List<Member> members = new ArrayList<>();
  final Map<String, Integer> partitionCounts = new TreeMap<>();
  final Map<String, Long> offsets = new TreeMap<>(), pendingOffsets = new TreeMap<>();
  final Socket[] sockets = new Socket[2];
  long nextOffset, producerId = -1;
  short producerEpoch;
  boolean transactionOpen;

  GroupHistory(String group) {
    this.group = group;
    topics = List.of(group + "-a", group + "-b");
  }

  public static void main(String[] arguments) throws Exception {
    admin = Admin.create(Map.of("bootstrap.servers", arguments[0], "request.timeout.ms", 15000));
    bootstrapPort = Integer.parseInt(arguments[0].split(":")[1]);
    movesEnabled = Boolean.parseBoolean(arguments[3]);
    long deadlineMs = System.currentTimeMillis() + 1000L * Integer.parseInt(arguments[1]);
    try (var threads = Executors.newCachedThreadPool()) {
      for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
        int partitionIndex = index;
        threads.submit(() -> {
          while (System.currentTimeMillis() < deadlineMs) {
            var test = new GroupHistory("g" + ThreadLocalRandom.current().nextInt(1 << 30));
            if (Utils.abs(test.group.hashCode()) % 50 != partitionIndex) continue;
            try {
              test.runSequence();
              COUNTS.merge("sequences", 1, Integer::sum);
            } catch (Throwable error) {
              COUNTS.merge(error instanceof AssertionError ? "violations" : "interrupted", 1, Integer::sum);
              System.out.println(java.time.LocalTime.now() + " " + test.group + " " + error + "\n  history=" + test.history);
            }
            for (Socket socket : test.sockets) Utils.closeQuietly(socket, "socket");
            admin.deleteTopics(test.topics);
          }
        });
      }
    }
    System.out.println(COUNTS);
    System.exit(COUNTS.containsKey("violations") ? 1 : COUNTS.containsKey("sequences") ? 0 : 2);
  }

  static AbstractResponse exchangeRequest(Socket socket, ApiMessage data, int version) throws IOException {
    var header = new RequestHeader(ApiKeys.forId(data.apiKey()), (short) version, "history", 1);
    byte[] body = Utils.toArray(RequestUtils.serialize(header.data(), header.headerVersion(), data, (short) version));
    socket.setSoTimeout(60000);
    socket.getOutputStream().write(ByteBuffer.allocate(4 + body.length).putInt(body.length).put(body).array());
    var input = new DataInputStream(socket.getInputStream());
    return AbstractResponse.parseResponse(ByteBuffer.wrap(input.readNBytes(input.readInt())), header);
  }

  @SuppressWarnings("unchecked")
  <T> T callCoordinator(ApiMessage data, int version) throws Exception {
    int keyType = data instanceof InitProducerIdRequestData || data instanceof EndTxnRequestData ? 1 : 0;
    Object lastResult = null;
    for (int attempt = 0; attempt < 1200; attempt++, Thread.sleep(50)) {
      try {
        if (sockets[keyType] == null) {
          try (var bootstrap = new Socket("127.0.0.1", bootstrapPort)) {
            var found = (FindCoordinatorResponseData) exchangeRequest(bootstrap, new FindCoordinatorRequestData().setKey(group).setKeyType((byte) keyType), 3).data();
            if (found.errorCode() != 0) continue;
            sockets[keyType] = new Socket("127.0.0.1", found.port());
          }
        }
        var response = exchangeRequest(sockets[keyType], data, version);
        lastResult = response;
        response.errorCounts().keySet().forEach(error -> COUNTS.merge(response.apiKey() + ":" + error, 1, Integer::sum));
        if (response.errorCounts().containsKey(Errors.UNKNOWN_SERVER_ERROR)) throw new AssertionError("SERVER_ERROR " + data + " got " + response);
        if (Collections.disjoint(RETRIED, response.errorCounts().keySet())) return (T) response.data();
      } catch (IOException error) {
        lastResult = error;
      }
      if (attempt == 0) history.add("retry");
      Utils.closeQuietly(sockets[keyType], "socket");
      sockets[keyType] = null;
    }
    throw new AssertionError("NO_PROGRESS " + data + " got " + lastResult);
  }

  void runSequence() throws Exception {
    for (String topic : topics) createTopic(topic);
    for (int step = 0; step < 80; step++) {
      String topic = topics.get(random.nextInt(2));
      Member member = members.isEmpty() ? null : members.get(random.nextInt(members.size()));
      switch (random.nextInt(24)) {
        case 0, 1, 2, 3 -> addMember();
        case 4, 5, 6, 7, 8 -> { if (member != null) sendHeartbeat(member); }
        case 9, 10, 11, 12, 13 -> { if (member != null) removeMember(member); }
        case 14 -> { if (member != null) sendHeartbeat(changeSubscription(member)); }
        case 15, 16 -> commitOffset(member, topic);
        case 17 -> commitTransactionalOffset(member, topic);
        case 18 -> endTransaction();
        case 19, 20 -> moveCoordinator();
        case 21 -> { if (random.nextBoolean()) changeTopic(topic); }
        case 22 -> { if (member != null && member.instanceId != null) replaceStaticMember(member); else if (!transactionOpen && random.nextInt(3) == 0) deleteGroup(); }
        default -> { if (random.nextInt(2) == 0) checkConvergence(); }
      }
      checkOffsets();
    }
    endTransaction();
    checkConvergence();
  }

  void createTopic(String topic) throws Exception {
    partitionCounts.put(topic, 1 + random.nextInt(4));
    admin.createTopics(List.of(new NewTopic(topic, partitionCounts.get(topic), (short) 1))).all().get();
    Thread.sleep(200);
  }

  void changeTopic(String topic) throws Exception {
    if (random.nextBoolean()) {
      history.add("grow " + topic);
      admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitionCounts.merge(topic, 1, Integer::sum)))).all().get();
      return;
    }
    history.add("recreate " + topic);
    admin.deleteTopics(List.of(topic)).all().get();
    offsets.remove(topic);
    pendingOffsets.remove(topic);
    if (random.nextBoolean()) for (Member member : List.copyOf(members)) sendHeartbeat(member);
    createTopic(topic);
  }

  Member changeSubscription(Member member) {
    member.pattern = member.protocol.equals("consumer") && random.nextInt(3) == 0 ? group + (random.nextBoolean() ? "-.*" : "-a") : "";
    member.topics = !member.pattern.isEmpty() ? List.of() : member.protocol.equals("streams") ? topics : topics.subList(random.nextInt(2), 2);
    return member;
  }

  void addMember() throws Exception {
    var member = new Member();
    member.protocol = List.of("classic", "consumer", "streams").get(random.nextInt(3));
    member.instanceId = random.nextInt(3) == 0 ? "i" + history.size() : null;
    if (member.protocol.equals("classic")) member.id = "";
    members.add(changeSubscription(member));
    sendHeartbeat(member);
  }

  void replaceStaticMember(Member member) throws Exception {
    history.add("replace");
    if (!member.protocol.equals("classic")) {
      member.epoch = -2;
      sendHeartbeat(member);
      if (random.nextBoolean()) moveCoordinator();
    }
    member.id = member.protocol.equals("classic") ? "" : Uuid.randomUuid().toString();
    member.epoch = 0;
    sendHeartbeat(member);
  }

  void removeMember(Member member) throws Exception {
    member.epoch = -1;
    if (member.protocol.equals("classic")) {
      history.add("leave classic " + member.id);
      callCoordinator(new LeaveGroupRequestData().setGroupId(group).setMembers(List.of(new LeaveGroupRequestData.MemberIdentity().setMemberId(member.id).setGroupInstanceId(member.instanceId))), 5);
    } else sendHeartbeat(member);
    members.remove(member);
  }

  void sendHeartbeat(Member member) throws Exception {
    short errorCode;
    int sentEpoch = member.epoch;
    if (sentEpoch == 0) {
      member.partitions = List.of();
      member.tasks = List.of();
    }
    if (member.protocol.equals("consumer")) {
      ConsumerGroupHeartbeatResponseData response = callCoordinator(new ConsumerGroupHeartbeatRequestData().setGroupId(group).setMemberId(member.id)
          .setMemberEpoch(member.epoch).setInstanceId(member.instanceId).setRebalanceTimeoutMs(300000).setSubscribedTopicNames(member.topics)
          .setSubscribedTopicRegex(member.pattern).setTopicPartitions(member.partitions), 1);
      errorCode = response.errorCode();
      member.epoch = response.memberEpoch();
      if (response.assignment() != null) member.partitions = response.assignment().topicPartitions().stream()
          .map(entry -> new ConsumerGroupHeartbeatRequestData.TopicPartitions().setTopicId(entry.topicId()).setPartitions(entry.partitions())).toList();
    } else if (member.protocol.equals("streams")) {
      var request = new StreamsGroupHeartbeatRequestData().setGroupId(group).setMemberId(member.id).setMemberEpoch(member.epoch).setInstanceId(member.instanceId)
          .setProcessId(member.id).setRebalanceTimeoutMs(300000).setActiveTasks(member.tasks).setStandbyTasks(List.of()).setWarmupTasks(List.of());
      if (sentEpoch == 0) request.setTopology(new StreamsGroupHeartbeatRequestData.Topology().setSubtopologies(topics.stream()
          .map(topic -> new StreamsGroupHeartbeatRequestData.Subtopology().setSubtopologyId(topic).setSourceTopics(List.of(topic))).toList()));
      StreamsGroupHeartbeatResponseData response = callCoordinator(request, 0);
      errorCode = response.errorCode();
      member.epoch = response.memberEpoch();
      if (response.activeTasks() != null) member.tasks = response.activeTasks().stream()
          .map(entry -> new StreamsGroupHeartbeatRequestData.TaskIds().setSubtopologyId(entry.subtopologyId()).setPartitions(entry.partitions())).toList();
    } else errorCode = joinClassicGroup(member);
    Errors error = Errors.forCode(errorCode);
    history.add("%s %s/%s %d>%d %s %s".formatted(member.protocol, member.id.substring(Math.max(0, member.id.length() - 4)), member.instanceId, sentEpoch, member.epoch, member.pattern, errorCode == 0 ? "" : error));
    if (error == Errors.FENCED_MEMBER_EPOCH || error == Errors.UNKNOWN_MEMBER_ID) {
      if (sentEpoch < 0) return;
      if (!member.protocol.equals("classic")) throw new AssertionError("FENCED " + error);
      member.id = "";
      member.epoch = 0;
      sendHeartbeat(member);
    } else if (errorCode != 0 && error != Errors.REBALANCE_IN_PROGRESS) members.remove(member);
  }

  short joinClassicGroup(Member member) throws Exception {
    var request = new JoinGroupRequestData().setGroupId(group).setMemberId(member.id).setGroupInstanceId(member.instanceId)
        .setProtocolType("consumer").setSessionTimeoutMs(300000).setRebalanceTimeoutMs(500);
    request.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("range")
        .setMetadata(Utils.toArray(ConsumerProtocol.serializeSubscription(new ConsumerPartitionAssignor.Subscription(member.topics)))));
    JoinGroupResponseData response = callCoordinator(request, 9);
    if (response.errorCode() == Errors.MEMBER_ID_REQUIRED.code()) response = callCoordinator(request.setMemberId(response.memberId()), 9);
    if (response.errorCode() != 0) return response.errorCode();
    member.id = response.memberId();
    member.epoch = response.generationId();
    byte[] assignment = Utils.toArray(ConsumerProtocol.serializeAssignment(new ConsumerPartitionAssignor.Assignment(List.of())));
    return this.<SyncGroupResponseData>callCoordinator(new SyncGroupRequestData().setGroupId(group).setMemberId(member.id).setGenerationId(member.epoch)
        .setGroupInstanceId(member.instanceId).setProtocolType("consumer").setProtocolName("range").setAssignments(response.members().stream()
            .map(entry -> new SyncGroupRequestData.SyncGroupRequestAssignment().setMemberId(entry.memberId()).setAssignment(assignment)).toList()), 5).errorCode();
  }

  void commitOffset(Member member, String topic) throws Exception {
    var request = new OffsetCommitRequestData().setGroupId(group).setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic().setName(topic)
        .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedOffset(++nextOffset)))));
    if (member != null) request.setMemberId(member.id).setGenerationIdOrMemberEpoch(member.epoch).setGroupInstanceId(member.instanceId);
    short errorCode = this.<OffsetCommitResponseData>callCoordinator(request, 9).topics().getFirst().partitions().getFirst().errorCode();
    history.add("commit " + topic + "=" + nextOffset + " " + errorCode);
    if (errorCode == 0) {
      offsets.put(topic, nextOffset);
      pendingOffsets.remove(topic);
    }
  }

  void commitTransactionalOffset(Member member, String topic) throws Exception {
    if (producerId < 0) {
      InitProducerIdResponseData response = callCoordinator(new InitProducerIdRequestData().setTransactionalId(group).setTransactionTimeoutMs(600000), 5);
      producerId = response.producerId();
      producerEpoch = response.producerEpoch();
    }
    var request = new TxnOffsetCommitRequestData().setGroupId(group).setTransactionalId(group).setProducerId(producerId).setProducerEpoch(producerEpoch)
        .setTopics(List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic().setName(topic)
            .setPartitions(List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition().setCommittedOffset(++nextOffset)))));
    short errorCode = this.<TxnOffsetCommitResponseData>callCoordinator(request, 5).topics().getFirst().partitions().getFirst().errorCode();
    history.add("pending " + topic + "=" + nextOffset + " " + errorCode);
    transactionOpen = true;
    if (errorCode == 0) pendingOffsets.put(topic, nextOffset);
  }

  void endTransaction() throws Exception {
    if (!transactionOpen) return;
    boolean committed = random.nextInt(3) > 0;
    EndTxnResponseData response = callCoordinator(new EndTxnRequestData().setTransactionalId(group).setProducerId(producerId).setProducerEpoch(producerEpoch).setCommitted(committed), 5);
    history.add("end " + committed);
    if (response.errorCode() != 0) throw new AssertionError("END_FAILED " + response);
    producerEpoch = response.producerEpoch();
    if (committed) offsets.putAll(pendingOffsets);
    pendingOffsets.clear();
    transactionOpen = false;
  }

  void deleteGroup() throws Exception {
    short errorCode = this.<DeleteGroupsResponseData>callCoordinator(new DeleteGroupsRequestData().setGroupsNames(List.of(group)), 2).results().iterator().next().errorCode();
    if (errorCode == 0 || (errorCode == Errors.GROUP_ID_NOT_FOUND.code() && !history.isEmpty() && history.getLast().equals("retry"))) offsets.clear();
    history.add("delete " + errorCode);
  }

  void checkOffsets() throws Exception {
    var named = topics.stream().map(topic -> new OffsetFetchRequestData.OffsetFetchRequestTopics().setName(topic).setPartitionIndexes(List.of(0))).toList();
    for (var requested : Arrays.asList(named, null)) {
      OffsetFetchResponseData response = callCoordinator(new OffsetFetchRequestData().setRequireStable(!transactionOpen)
          .setGroups(List.of(new OffsetFetchRequestData.OffsetFetchRequestGroup().setGroupId(group).setTopics(requested))), 9);
      var actual = new TreeMap<String, Long>();
      response.groups().getFirst().topics().forEach(topic -> actual.put(topic.name(), topic.partitions().getFirst().committedOffset()));
      actual.values().removeIf(offset -> offset < 0);
      if (!actual.equals(offsets)) throw new AssertionError("WRONG_OFFSETS expected=" + offsets + " actual=" + actual + " " + response);
    }
  }

  /** Returns the sorted tokens of the description, because the order of members and partitions is arbitrary. */
  static List<String> sortTokens(String description) {
    return Arrays.stream(description.split("[ ,()\\[\\]]+")).sorted().toList();
  }

  String describeGroup() throws Exception {
    return (this.<Object>callCoordinator(new ConsumerGroupDescribeRequestData().setGroupIds(List.of(group)), 1) + " "
        + this.<Object>callCoordinator(new StreamsGroupDescribeRequestData().setGroupIds(List.of(group)), 0)).replaceAll("errorMessage='[^']*'", "");
  }

  void moveCoordinator() throws Exception {
    if (!movesEnabled) return;
    Thread.sleep(150);
    String before = describeGroup();
    int ownerId = (sockets[0].getPort() - bootstrapPort - 100) / 4;
    admin.alterPartitionReassignments(Map.of(new TopicPartition("__consumer_offsets", Utils.abs(group.hashCode()) % 50),
        Optional.of(new NewPartitionReassignment(List.of((ownerId + 1 + random.nextInt(2)) % 3))))).all().toCompletionStage().exceptionally(_ -> null).toCompletableFuture().get();
    history.add("move");
    // Half of the moves overlap the next steps.
    if (random.nextBoolean()) return;
    Thread.sleep(500);
    String after = describeGroup();
    if (!before.contains("memberType=0") && !before.contains("groupState='Assigning'") && !sortTokens(before).equals(sortTokens(after))) {
      COUNTS.merge("changed descriptions", 1, Integer::sum);
      System.out.println("CHANGED_DESCRIPTION\n  before=" + before + "\n  after=" + after + "\n  history=" + history);
    }
  }

  void checkConvergence() throws Exception {
    if (members.isEmpty() || members.stream().anyMatch(member -> member.protocol.equals("classic"))) return;
    List<String> expected = new ArrayList<>(), actual = new ArrayList<>();
    for (var topic : admin.describeTopics(topics).allTopicNames().get().values())
      if (members.stream().anyMatch(member -> member.topics.contains(topic.name()) || topic.name().matches(member.pattern)))
        for (int index = 0; index < partitionCounts.get(topic.name()); index++)
          expected.add((members.getFirst().protocol.equals("streams") ? topic.name() : topic.topicId()) + "/" + index);
    Collections.sort(expected);
    for (int attempt = 0; attempt < 25; attempt++, Thread.sleep(100L * attempt)) {
      actual.clear();
      for (Member member : List.copyOf(members)) {
        sendHeartbeat(member);
        member.partitions.forEach(entry -> entry.partitions().forEach(index -> actual.add(entry.topicId() + "/" + index)));
        member.tasks.forEach(entry -> entry.partitions().forEach(index -> actual.add(entry.subtopologyId() + "/" + index)));
      }
      Collections.sort(actual);
      if (actual.equals(expected)) return;
    }
    throw new AssertionError("WRONG_ASSIGNMENT expected=" + expected + " actual=" + actual + " " + describeGroup());
  }
}
