package io.tidelog.system.protocol.differential;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.system.TestCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestGroup;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ShareAcknowledgeRequestData;
import org.apache.kafka.common.message.ShareAcknowledgeResponseData;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.message.ShareFetchResponseData;
import org.apache.kafka.common.message.ShareGroupDescribeRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * A seeded sequence of requests to one share group. Each depends on the sessions and locks that the
 * earlier ones left, so {@link RequestGenerator} would produce almost only errors.
 */
final class ShareSequence {
  /** Sends a request to both servers, and returns Tidelog's response if the two agree. */
  interface Exchange {
    @CanIgnoreReturnValue
    Optional<ApiMessage> compareResponses(
        short version, Function<ServerState, ApiMessage> createRequest);
  }

  static final Map<String, String> GROUP_CONFIGS =
      Map.of(
          "share.auto.offset.reset",
          "earliest",
          "share.delivery.count.limit",
          "2",
          "share.partition.max.record.locks",
          "4000",
          "share.assignment.interval.ms",
          "0");

  private static final int STEP_COUNT = 120;
  private static final int WAIT_MS = 30;
  private static final String FIRST_MEMBER_ID = "member";

  private static final class Member {
    final String id;
    final NavigableSet<Long> lockedOffsets = new TreeSet<>();
    int sessionEpoch;

    Member(String id) {
      this.id = id;
    }
  }

  private record OffsetRange(long firstOffset, long lastOffset, List<Byte> types) {}

  private final Choices choices;
  private final Namespace names;
  private final String groupId;
  private final String topicName;
  private final List<ServerUnderTest> servers;
  private final Exchange exchange;
  private final List<Member> members = List.of(new Member(FIRST_MEMBER_ID), new Member("other"));

  ShareSequence(
      Choices choices, Namespace names, List<ServerUnderTest> servers, Exchange exchange) {
    this.choices = choices;
    this.names = names;
    this.servers = servers;
    this.exchange = exchange;
    groupId = names.getGroup(0);
    topicName = names.getTopic(0);
  }

  void runSequence() {
    exchange.compareResponses((short) 1, _ -> createHeartbeat(0));
    servers.forEach(this::awaitAssignment);
    produceBatch();
    boolean statesMatch = true;
    for (int step = 0; statesMatch && step < STEP_COUNT; step++) {
      Member member = members.get(choices.chooseIndex(members.size()));
      int choice = step == 0 ? 3 : choices.chooseIndex(10);
      statesMatch =
          choice < 2
              ? produceBatch()
              : choice < 6
                  ? fetchRecords(member)
                  : choice < 9 ? acknowledgeRecords(member) : describeGroup();
    }
    if (statesMatch) {
      administerOffsets();
    }
  }

  private ShareGroupHeartbeatRequestData createHeartbeat(int memberEpoch) {
    return new ShareGroupHeartbeatRequestData()
        .setGroupId(groupId)
        .setMemberId(FIRST_MEMBER_ID)
        .setMemberEpoch(memberEpoch)
        .setSubscribedTopicNames(List.of(topicName));
  }

  /** Kafka initializes the partitions in the background. */
  private void awaitAssignment(ServerUnderTest server) {
    TestCluster.waitUntil(
        "the member has its partitions",
        () ->
            !((ShareGroupHeartbeatResponseData) server.sendRequest(createHeartbeat(0), (short) 1))
                .assignment()
                .topicPartitions()
                .isEmpty());
  }

  private boolean produceBatch() {
    var records = new SimpleRecord[choices.chooseOne(1, 3, 10, 60)];
    Arrays.setAll(
        records, index -> new SimpleRecord(names.baseTimestampMs(), new byte[] {(byte) index}));
    return exchange
        .compareResponses(
            (short) 12,
            _ -> {
              var partition =
                  new ProduceRequestData.PartitionProduceData()
                      .setRecords(MemoryRecords.withRecords(Compression.NONE, records));
              var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(60_000);
              request
                  .topicData()
                  .add(
                      new ProduceRequestData.TopicProduceData()
                          .setName(topicName)
                          .setPartitionData(List.of(partition)));
              return request;
            })
        .isPresent();
  }

  private boolean fetchRecords(Member member) {
    short version = (short) choices.chooseOne(1, 2).intValue();
    int epoch = (int) choices.chooseValid(member.sessionEpoch, 0, 1000);
    // Only an invalid fetch has an acknowledgement, because Kafka's fetch would race with its
    // write.
    List<OffsetRange> ranges =
        epoch == 0 && choices.isInvalid()
            ? List.of(new OffsetRange(0, 0, List.of((byte) 1)))
            : List.of();
    boolean limitsRecords = version == 2 && choices.chooseOne(true, false);
    int maxRecords = limitsRecords ? choices.chooseOne(1, 4, 25) : 500;
    Optional<ApiMessage> response =
        exchange.compareResponses(
            version,
            server -> {
              var partition = new ShareFetchRequestData.FetchPartition();
              ranges.forEach(
                  range ->
                      partition
                          .acknowledgementBatches()
                          .add(
                              new ShareFetchRequestData.AcknowledgementBatch()
                                  .setAcknowledgeTypes(range.types())));
              var topic =
                  new ShareFetchRequestData.FetchTopic().setTopicId(server.getTopicId(topicName));
              topic.partitions().add(partition);
              var request =
                  new ShareFetchRequestData()
                      .setGroupId(groupId)
                      .setMemberId(member.id)
                      .setShareSessionEpoch(epoch)
                      .setMinBytes(1)
                      .setMaxWaitMs(epoch == 0 ? 20 * WAIT_MS : WAIT_MS)
                      .setMaxRecords(maxRecords)
                      .setBatchSize(maxRecords)
                      .setShareAcquireMode((byte) (limitsRecords ? 1 : 0));
              request.topics().add(topic);
              return request;
            });
    if (response.orElse(null) instanceof ShareFetchResponseData fetched
        && fetched.errorCode() == 0) {
      member.sessionEpoch = epoch + 1;
      fetched.responses().stream()
          .flatMap(topic -> topic.partitions().stream())
          .flatMap(partition -> partition.acquiredRecords().stream())
          .forEach(
              range ->
                  LongStream.rangeClosed(range.firstOffset(), range.lastOffset())
                      .forEach(member.lockedOffsets::add));
    }
    return response.isPresent();
  }

  private boolean acknowledgeRecords(Member member) {
    short version = (short) choices.chooseOne(1, 2).intValue();
    int epoch = (int) choices.chooseValid(member.sessionEpoch, 0, 1000);
    boolean renews = version == 2 && choices.chooseOne(true, false);
    Member holder = (Member) choices.chooseValid(member, members.getLast());
    List<OffsetRange> ranges = chooseRanges(holder, renews);
    Optional<ApiMessage> response =
        exchange.compareResponses(
            version,
            server -> createAcknowledgement(server, member, epoch, ranges).setIsRenewAck(renews));
    if (response.orElse(null) instanceof ShareAcknowledgeResponseData result
        && result.errorCode() == 0) {
      member.sessionEpoch++;
      if (result.responses().stream()
          .allMatch(topic -> topic.partitions().getFirst().errorCode() == 0)) {
        for (OffsetRange range : ranges) {
          holder
              .lockedOffsets
              .subSet(range.firstOffset(), true, range.lastOffset(), true)
              .removeIf(
                  offset ->
                      range.types().get((int) (offset - range.firstOffset()) % range.types().size())
                          != AcknowledgeType.RENEW.id);
        }
      }
    }
    return response.isPresent();
  }

  private ShareAcknowledgeRequestData createAcknowledgement(
      ServerState server, Member member, int epoch, List<OffsetRange> ranges) {
    var request =
        new ShareAcknowledgeRequestData()
            .setGroupId(groupId)
            .setMemberId(member.id)
            .setShareSessionEpoch(epoch);
    if (!ranges.isEmpty()) {
      var partition = new ShareAcknowledgeRequestData.AcknowledgePartition();
      for (OffsetRange range : ranges) {
        partition
            .acknowledgementBatches()
            .add(
                new ShareAcknowledgeRequestData.AcknowledgementBatch()
                    .setFirstOffset(range.firstOffset())
                    .setLastOffset(range.lastOffset())
                    .setAcknowledgeTypes(range.types()));
      }
      var topic =
          new ShareAcknowledgeRequestData.AcknowledgeTopic()
              .setTopicId(server.getTopicId(topicName));
      topic.partitions().add(partition);
      request.topics().add(topic);
    }
    return request;
  }

  /** Returns a few ranges of adjacent locked offsets. At most the first is invalid. */
  private List<OffsetRange> chooseRanges(Member member, boolean renews) {
    List<OffsetRange> ranges = new ArrayList<>();
    Long first = member.lockedOffsets.ceiling(0L);
    while (first != null && ranges.size() < 4) {
      int count = 1;
      for (int maxCount = choices.chooseOne(1, 3, 100);
          count < maxCount && member.lockedOffsets.contains(first + count); ) {
        count++;
      }
      List<Byte> types =
          Stream.generate(
                  () -> (byte) choices.chooseOne(0, 1, 1, 2, 2, 3, renews ? 4 : 1).intValue())
              .limit(choices.chooseOne(1, count))
              .toList();
      if (ranges.isEmpty() && choices.isInvalid()) {
        return List.of(
            choices.chooseOne(
                new OffsetRange(first, first - 1, types),
                new OffsetRange(first, first, List.of()),
                new OffsetRange(first, first, List.of((byte) 9)),
                new OffsetRange(first, first, List.of((byte) 1, (byte) 1)),
                new OffsetRange(1_000_000, 1_000_000, List.of((byte) 1))));
      }
      ranges.add(new OffsetRange(first, first + count - 1, types));
      first = member.lockedOffsets.ceiling(first + count + choices.chooseOne(0, 0, 2));
    }
    return ranges;
  }

  @CanIgnoreReturnValue
  private boolean describeGroup() {
    short version = (short) choices.chooseIndex(2);
    List<String> groupIds = List.of(groupId, names.getGroup(1));
    var topics =
        choices.chooseOne(true, false)
            ? null
            : Stream.of(topicName, names.getTopic(Namespace.TOPIC_COUNT - 1))
                .map(
                    name ->
                        new DescribeShareGroupOffsetsRequestTopic()
                            .setTopicName(name)
                            .setPartitions(List.of(0, 1)))
                .toList();
    exchange.compareResponses(
        version,
        _ ->
            new DescribeShareGroupOffsetsRequestData()
                .setGroups(
                    groupIds.stream()
                        .map(
                            id ->
                                new DescribeShareGroupOffsetsRequestGroup()
                                    .setGroupId(id)
                                    .setTopics(topics))
                        .toList()));
    exchange.compareResponses(
        (short) 1,
        _ ->
            new ShareGroupDescribeRequestData()
                .setGroupIds(groupIds)
                .setIncludeAuthorizedOperations(topics == null));
    return true;
  }

  /** Each change is tried while the group has a member, and then again. */
  private void administerOffsets() {
    var alteration = new AlterShareGroupOffsetsRequestData().setGroupId(groupId);
    var deletion = new DeleteShareGroupOffsetsRequestData().setGroupId(groupId);
    for (int topicIndex : List.of(0, 1, Namespace.TOPIC_COUNT - 1)) {
      alteration
          .topics()
          .add(
              new AlterShareGroupOffsetsRequestData.AlterShareGroupOffsetsRequestTopic()
                  .setTopicName(names.getTopic(topicIndex))
                  .setPartitions(
                      Stream.of(0, 100)
                          .map(
                              index ->
                                  new AlterShareGroupOffsetsRequestData
                                          .AlterShareGroupOffsetsRequestPartition()
                                      .setPartitionIndex(index))
                          .toList()));
      deletion
          .topics()
          .add(
              new DeleteShareGroupOffsetsRequestData.DeleteShareGroupOffsetsRequestTopic()
                  .setTopicName(names.getTopic(topicIndex)));
    }
    var groupDeletion = new DeleteGroupsRequestData().setGroupsNames(List.of(groupId));
    List<ApiMessage> changes = List.of(alteration, deletion, deletion, groupDeletion, deletion);
    changes.forEach(change -> exchange.compareResponses((short) 0, _ -> change));
    for (Member member : members) {
      exchange.compareResponses(
          (short) 2, server -> createAcknowledgement(server, member, -1, List.of()));
    }
    exchange.compareResponses((short) 1, _ -> createHeartbeat(-1));
    for (ApiMessage change : changes) {
      exchange.compareResponses((short) 0, _ -> change);
      describeGroup();
    }
  }
}
