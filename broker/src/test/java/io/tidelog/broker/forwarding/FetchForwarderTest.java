package io.tidelog.broker.forwarding;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.compatibility.ClientProfile;
import io.tidelog.metadata.model.Broker;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;

/** Partition 0 is on broker 1, and partition 1 is on broker 2. */
class FetchForwarderTest {
  private static final RequestHeader HEADER =
      new RequestHeader(ApiKeys.FETCH, (short) 11, "client", 0);

  private final FakePeers peers = new FakePeers();
  private final FetchForwarder forwarder = new FetchForwarder(peers.context);

  @Test
  void leavesTheRequestToAnIdleOwnerWaitingAcrossTheRequestsOfTheClient() {
    startWithKnownOffsets();
    ForwardedFetch second = startRequest(1, 0);
    answerRequest(1, 2, 10);
    assertResponse(second, "NONE 2 records", "NONE 0");

    ForwardedFetch third = startRequest(2, 0);
    assertEquals(1, peers.getCalls(2).size());
    answerRequest(2, 1, 10);

    assertResponse(third, "NONE 2", "NONE 1 records");
    assertEquals(List.of(), peers.endedWaitBrokerIds);
  }

  @Test
  void keepsAResponseThatExceedsMaxBytesForTheNextRequest() {
    ForwardedFetch first = startRequest(0, 0);
    answerRequest(1, 1, 700);
    answerRequest(2, 1, 700);
    assertResponse(first, "NONE 1 records", "NONE 1");

    assertResponse(startRequest(1, 0), "NONE 1", "NONE 1 records");
  }

  @Test
  void discardsAResponseAfterTheClientHasChangedItsPosition() {
    startWithKnownOffsets();
    var _ = startRequest(1, 0);
    answerRequest(1, 2, 10);
    answerRequest(2, 9, 10);

    ForwardedFetch afterSeek = startRequest(2, 9);

    assertFalse(afterSeek.response.isDone());
    assertEquals(9, getPosition(2).fetchOffset());
  }

  @Test
  void followsAMoveWithTheCurrentLeaderEpoch() {
    startWithKnownOffsets();
    ForwardedFetch request = startRequest(1, 0);
    answerRequest(2, new PartitionData().setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code()));
    peers.ownerIds[1] = 3;
    peers.leaderEpoch = 6;
    peers.scheduler.runFor(30);

    assertEquals(6, getPosition(3).currentLeaderEpoch());
    answerRequest(3, 1, 10);
    assertResponse(request, "NONE 1", "NONE 1 records");
  }

  @Test
  void hidesOnlyTheFirstSecondsOfAnOutageAndServesTheOtherPartitions() {
    startWithKnownOffsets();
    peers.ownerIds[1] = Broker.NO_BROKER;
    for (int offset = 1; offset <= 20; offset++) {
      ForwardedFetch request = startRequest(offset, 0);
      answerRequest(1, 100, 10);
      assertResponse(
          request, "NONE 100 records", offset <= 16 ? "NONE 0" : "NOT_LEADER_OR_FOLLOWER -1");
      peers.scheduler.runFor(501);
    }
  }

  /** A response lists every partition, so the first one ends the wait at the idle owner. */
  private void startWithKnownOffsets() {
    ForwardedFetch request = startRequest(0, 0);
    answerRequest(1, 1, 10);
    assertFalse(request.response.isDone());
    assertEquals(2, peers.endedWaitBrokerIds.removeFirst());
    answerRequest(2, new PartitionData());
    assertResponse(request, "NONE 1 records", "NONE 0");
  }

  private ForwardedFetch startRequest(long... offsets) {
    var topic = new FetchRequestData.FetchTopic().setTopic(FakePeers.TOPIC);
    for (int index = 0; index < offsets.length; index++) {
      topic
          .partitions()
          .add(
              new FetchRequestData.FetchPartition()
                  .setPartition(index)
                  .setCurrentLeaderEpoch(3)
                  .setFetchOffset(offsets[index]));
    }
    var body =
        new FetchRequestData()
            .setMinBytes(1)
            .setMaxBytes(1000)
            .setMaxWaitMs(500)
            .setTopics(List.of(topic));
    var request =
        new ForwardedFetch(
            HEADER,
            FakePeers.createReader(HEADER, body),
            FakePeers.TOPICS,
            ClientProfile.UNKNOWN,
            new ForwardedFetch.Limits(Integer.MAX_VALUE, Long.MAX_VALUE, /* throttled= */ false),
            peers.scheduler.getTimeNs());
    forwarder.startRequest(request);
    return request;
  }

  private FetchRequestData.FetchPartition getPosition(int brokerId) {
    return ((FetchRequestData) peers.getCalls(brokerId).element().body())
        .topics()
        .getFirst()
        .partitions()
        .getFirst();
  }

  private void answerRequest(int brokerId, long highWatermark, int valueBytes) {
    answerRequest(
        brokerId,
        new PartitionData()
            .setHighWatermark(highWatermark)
            .setRecords(
                MemoryRecords.withRecords(
                    Compression.NONE, new SimpleRecord(new byte[valueBytes]))));
  }

  private void answerRequest(int brokerId, PartitionData result) {
    var topic =
        new FetchResponseData.FetchableTopicResponse()
            .setTopic(FakePeers.TOPIC)
            .setPartitions(List.of(result.setPartitionIndex(getPosition(brokerId).partition())));
    peers
        .getCalls(brokerId)
        .remove()
        .sendResponse(new FetchResponseData().setResponses(List.of(topic)));
  }

  /** Each partition is its error, its high watermark, and whether it has records. */
  private static void assertResponse(ForwardedFetch request, String... expected) {
    assertTrue(request.response.isDone());
    ByteBuf frame = request.response.join();
    var response =
        (FetchResponseData)
            AbstractResponse.parseResponse(frame.skipBytes(Integer.BYTES).nioBuffer(), HEADER)
                .data();
    frame.release();
    assertEquals(
        List.of(expected),
        response.responses().getFirst().partitions().stream()
            .map(
                result ->
                    Errors.forCode(result.errorCode())
                        + " "
                        + result.highWatermark()
                        + (FetchResponse.recordsSize(result) > 0 ? " records" : ""))
            .toList());
  }
}
