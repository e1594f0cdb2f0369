package io.tidelog.broker.forwarding;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.compatibility.ClientProfile;
import io.tidelog.broker.network.RequestOrigin;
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
  private boolean memoryExhausted;
  private boolean clientClosed;
  private int clientLeaderEpoch = 3;
  private final FetchForwarder forwarder =
      new FetchForwarder(peers.context, () -> memoryExhausted, () -> clientClosed);

  @Test
  void endsTheWaitAtAnIdleOwnerForEachResponse() {
    for (int offset = 0; offset < 3; offset++) {
      ForwardedFetch request = startRequest(offset, 7);
      answerRequest(1, offset + 1, 10);
      assertFalse(request.results.isDone());
      assertEquals(2, peers.endedWaitBrokerIds.removeFirst());
      answerRequest(2, new PartitionData().setHighWatermark(7 + offset));
      assertResponse(request, "NONE " + (offset + 1) + " records", "NONE " + (7 + offset));
    }
  }

  @Test
  void reportsNoEarlierHighWatermarkWhileAnOwnerIsPaused() {
    completeFirstRequest();
    ForwardedFetch request = startRequest(1, 0);
    peers.scheduler.runFor(500);
    answerRequest(1, new PartitionData().setHighWatermark(1));
    peers.scheduler.runFor(2000);
    assertFalse(request.results.isDone());

    answerRequest(2, 10, 10);

    assertResponse(request, "NONE 1", "NONE 10 records");
  }

  @Test
  void asksAgainForRecordsThatExceededMaxBytes() {
    ForwardedFetch first = startRequest(0, 0);
    answerRequest(1, 9, 700);
    answerRequest(2, 9, 700);
    assertResponse(first, "NONE 9 records", "NONE 9");

    ForwardedFetch second = startRequest(1, 0);
    answerRequest(1, 9, 700);
    answerRequest(2, 9, 700);
    assertResponse(second, "NONE 9", "NONE 9 records");
  }

  @Test
  void servesNoRecordThatWasDeletedBeforeTheRequest() {
    ForwardedFetch first = startRequest(0, 0);
    answerRequest(1, 1, 700);
    answerRequest(2, 1, 700);
    assertResponse(first, "NONE 1 records", "NONE 1");

    ForwardedFetch second = startRequest(1, 0);
    answerRequest(
        2,
        new PartitionData().setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code()).setHighWatermark(-1));
    answerRequest(1, new PartitionData().setHighWatermark(1));

    assertResponse(second, "NONE 1", "OFFSET_OUT_OF_RANGE -1");
  }

  @Test
  void usesThePositionOfTheCurrentRequest() {
    completeFirstRequest();

    ForwardedFetch afterSeek = startRequest(1, 9);

    assertFalse(afterSeek.results.isDone());
    assertEquals(9, getPosition(2).fetchOffset());
  }

  @Test
  void followsAMoveWithTheCurrentLeaderEpoch() {
    completeFirstRequest();
    ForwardedFetch request = startRequest(1, 0);
    answerRequest(2, new PartitionData().setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code()));
    peers.ownerIds[1] = 3;
    peers.leaderEpoch = 6;
    peers.scheduler.runFor(30);

    assertEquals(6, getPosition(3).currentLeaderEpoch());
    answerRequest(3, 1, 10);
    answerRequest(1, new PartitionData().setHighWatermark(1));
    assertResponse(request, "NONE 1", "NONE 1 records");
  }

  @Test
  void followsAMoveToAnOwnerAtWhichARequestWaits() {
    var _ = startRequest(0, 0);
    answerRequest(2, new PartitionData().setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code()));
    peers.ownerIds[1] = 1;
    peers.scheduler.runFor(30);
    assertEquals(List.of(1), peers.endedWaitBrokerIds);

    answerRequest(1, new PartitionData());

    var repeated = (FetchRequestData) peers.getCalls(1).element().body();
    assertEquals(2, repeated.topics().getFirst().partitions().size());
    assertEquals(470, repeated.maxWaitMs());
  }

  @Test
  void hidesOnlyTheFirstSecondsOfAnOutageAndThenServesTheOtherPartitions() {
    completeFirstRequest();
    peers.ownerIds[1] = Broker.NO_BROKER;
    ForwardedFetch held = startRequest(1, 0);
    answerRequest(1, 100, 10);
    peers.scheduler.runFor(7900);
    assertFalse(held.results.isDone());
    peers.scheduler.runFor(200);
    assertResponse(held, "NONE 100 records", "NOT_LEADER_OR_FOLLOWER -1");

    for (int offset = 2; offset <= 20; offset++) {
      ForwardedFetch request = startRequest(offset, 0);
      answerRequest(1, 100, 10);
      assertResponse(request, "NONE 100 records", "NOT_LEADER_OR_FOLLOWER -1");
      peers.scheduler.runFor(501);
    }
  }

  @Test
  void waitsOnceForAnOwnerThatNeverAnswersAndIgnoresItsLateResponse() {
    ForwardedFetch first = startRequest(0, 0);
    answerRequest(1, 100, 10);
    peers.scheduler.runFor(8001);
    assertResponse(first, "NONE 100 records", "NOT_LEADER_OR_FOLLOWER -1");
    ForwardedFetch second = startRequest(1, 0);
    answerRequest(1, 100, 10);
    assertResponse(second, "NONE 100 records", "NOT_LEADER_OR_FOLLOWER -1");

    ForwardedFetch third = startRequest(2, 0);
    answerRequest(2, 5, 10);
    answerRequest(1, 100, 10);
    assertFalse(third.results.isDone());
    answerRequest(2, 6, 10);
    assertResponse(third, "NONE 100 records", "NONE 6 records");
  }

  @Test
  void omitsAFailedPartitionForKafkaJsWhichWouldDiscardTheOthers() {
    clientLeaderEpoch = -1;
    ForwardedFetch request = startRequest(0, 0);
    answerRequest(1, 100, 10);
    peers.scheduler.runFor(8001);
    assertResponse(request, "NONE 100 records");
  }

  @Test
  void remembersAFailedPartitionWhileTheClientBacksOff() {
    ForwardedFetch first = startRequest(0, 0);
    answerRequest(1, 100, 10);
    peers.scheduler.runFor(8001);
    assertResponse(first, "NONE 100 records", "NOT_LEADER_OR_FOLLOWER -1");
    ForwardedFetch second = startRequest(1);
    answerRequest(1, 100, 10);
    assertResponse(second, "NONE 100 records");

    ForwardedFetch third = startRequest(2, 0);
    answerRequest(1, 100, 10);

    assertResponse(third, "NONE 100 records", "NOT_LEADER_OR_FOLLOWER -1");
  }

  @Test
  void keepsOneResponseWhileMemoryIsExhausted() {
    memoryExhausted = true;
    ForwardedFetch request = startRequest(0, 0);
    answerRequest(1, 1, 10);
    answerRequest(2, 1, 10);
    assertResponse(request, "NONE 1 records", "NONE 1");
  }

  @Test
  void asksOneOwnerAfterAnotherForRecordsWhileMemoryIsExhausted() {
    memoryExhausted = true;
    ForwardedFetch first = startRequest(0, 0);
    answerRequest(1, 9, 10);
    answerRequest(2, 9, 10);
    assertResponse(first, "NONE 9 records", "NONE 9");

    for (int ownerId : List.of(2, 1, 2)) {
      int otherId = 3 - ownerId;
      ForwardedFetch request = startRequest(1, 1);
      assertEquals(0, peers.getCalls(ownerId).element().header().correlationId());
      assertEquals(
          RequestOrigin.THROTTLED_CORRELATION_ID,
          peers.getCalls(otherId).element().header().correlationId());
      answerRequest(otherId, new PartitionData().setHighWatermark(9));
      answerRequest(ownerId, 9, 10);
      assertEquals(List.of(ownerId), request.results.resultNow().listOwnersWithRecords());
      request.results.resultNow().discardRecords();
    }
  }

  @Test
  void reportsNoOutageWhileAResponseWaitsForMemory() {
    ForwardedFetch request = startRequest(0);
    for (int second = 0; second < 10; second++) {
      peers.scheduler.runFor(1000);
      forwarder.releaseScarceMemory();
    }

    answerRequest(1, 1, 10);

    assertResponse(request, "NONE 1 records");
  }

  @Test
  void releasesScarceMemoryWhileAnotherOwnerIsPaused() {
    ForwardedFetch request = startRequest(0, 0);
    ByteBuf frame = answerRequest(1, 1, 10);
    forwarder.releaseScarceMemory();
    assertEquals(1, frame.refCnt());

    peers.scheduler.runFor(1000);
    forwarder.releaseScarceMemory();

    assertEquals(0, frame.refCnt());
    answerRequest(2, new PartitionData());
    assertResponse(request, "NONE 1", "NONE 0");
  }

  @Test
  void recordsNoOutageForTheTunnelsOfAClosedClient() {
    long partitionId = startRequest(0).positions.getFirst().getPartitionId();
    clientClosed = true;
    peers.failTunnel(1);
    forwarder.discardState();
    peers.scheduler.runFor(10_000);

    assertTrue(
        peers
            .context
            .outages()
            .recordFailure(partitionId, peers.leaderEpoch, peers.scheduler.getTimeNs()));
  }

  private void completeFirstRequest() {
    ForwardedFetch request = startRequest(0, 0);
    answerRequest(1, 1, 10);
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
                  .setCurrentLeaderEpoch(clientLeaderEpoch)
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

  private ByteBuf answerRequest(int brokerId, long highWatermark, int valueBytes) {
    return answerRequest(
        brokerId,
        new PartitionData()
            .setHighWatermark(highWatermark)
            .setRecords(
                MemoryRecords.withRecords(
                    Compression.NONE, new SimpleRecord(new byte[valueBytes]))));
  }

  private ByteBuf answerRequest(int brokerId, PartitionData result) {
    var topic =
        new FetchResponseData.FetchableTopicResponse()
            .setTopic(FakePeers.TOPIC)
            .setPartitions(List.of(result.setPartitionIndex(getPosition(brokerId).partition())));
    FakePeers.Call call = peers.getCalls(brokerId).remove();
    call.sendResponse(new FetchResponseData().setResponses(List.of(topic)));
    return call.response().join();
  }

  /** Each partition is its error, its high watermark, and whether it has records. */
  private static void assertResponse(ForwardedFetch request, String... expected) {
    assertTrue(request.results.isDone());
    ByteBuf frame = request.encodeResponse(request.results.join());
    request.results.join().discardRecords();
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
