package io.tidelog.broker.warmup;

import io.tidelog.metadata.protocol.TopicCommand;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/**
 * Idempotent producers of one-record batches, and consumers with fetch sessions. Kafka's own
 * clients would occupy the compiler that the broker's code needs. Not thread-safe.
 */
final class SyntheticClients implements AutoCloseable {
  static final String HOST = "127.0.0.1";

  private static final Uuid TOPIC_ID = new Uuid(1, 1);
  private static final int PARTITION_COUNT = 128;
  private static final int PRODUCER_COUNT = 32;
  private static final int CONSUMER_COUNT = 3;
  private static final int MAX_REQUEST_BATCH_COUNT = 16;
  private static final int MAX_VALUE_SIZE_BYTES = 1024;
  private static final short PRODUCE_VERSION = 13;
  private static final short FETCH_VERSION = 17;
  private static final int TIMEOUT_MS = 30_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final int[][] sequencesByProducerId = new int[PRODUCER_COUNT][PARTITION_COUNT];
  private final long[] endOffsets = new long[PARTITION_COUNT];
  private final List<Connection> producers = new ArrayList<>();
  private final List<Consumer> consumers = new ArrayList<>();
  private final String adminPassword;
  private long acknowledgedBatchCount;
  private long fetchedBytes;

  SyntheticClients(String adminPassword) {
    this.adminPassword = adminPassword;
  }

  static TopicCommand.NewTopic describeTopic(int ownerId) {
    return new TopicCommand.NewTopic(
        new UUID(TOPIC_ID.getMostSignificantBits(), TOPIC_ID.getLeastSignificantBits()),
        "warm-up",
        PARTITION_COUNT,
        Map.of(),
        Collections.nCopies(PARTITION_COUNT, ownerId));
  }

  long getAcknowledgedBatchCount() {
    return acknowledgedBatchCount;
  }

  long getFetchedBytes() {
    return fetchedBytes;
  }

  void reconnectTo(int port) throws IOException {
    close();
    while (producers.size() < PRODUCER_COUNT) {
      producers.add(new Connection(port));
      authenticateConnection(producers.getLast());
    }
    while (consumers.size() < CONSUMER_COUNT) {
      consumers.add(new Consumer(new Connection(port)));
      authenticateConnection(consumers.getLast().connection);
    }
    for (ApiMessage request :
        List.of(
            new ApiVersionsRequestData()
                .setClientSoftwareName("warm-up")
                .setClientSoftwareVersion("1"),
            new MetadataRequestData().setTopics(null))) {
      for (Connection producer : producers) {
        producer.sendRequest(request, request.highestSupportedVersion());
      }
      for (Connection producer : producers) {
        var _ = producer.readResponse();
      }
    }
  }

  /** Sends one request on every connection, and then reads the responses. */
  void runRound() throws IOException {
    for (Consumer consumer : consumers) {
      consumer.sendFetch();
    }
    for (int producerId = 0; producerId < PRODUCER_COUNT; producerId++) {
      producers.get(producerId).sendRequest(createProduceRequest(producerId), PRODUCE_VERSION);
    }
    for (int producerId = 0; producerId < PRODUCER_COUNT; producerId++) {
      var response =
          new ProduceResponseData(producers.get(producerId).readResponse(), PRODUCE_VERSION);
      for (var partition : response.responses().iterator().next().partitionResponses()) {
        if (partition.errorCode() == 0) {
          int index = partition.index();
          sequencesByProducerId[producerId][index]++;
          endOffsets[index] = Math.max(endOffsets[index], partition.baseOffset() + 1);
          acknowledgedBatchCount++;
        }
      }
    }
    for (Consumer consumer : consumers) {
      consumer.readFetchResponse();
    }
  }

  @Override
  public void close() throws IOException {
    for (Connection producer : producers) {
      producer.socket.close();
    }
    for (Consumer consumer : consumers) {
      consumer.connection.socket.close();
    }
    producers.clear();
    consumers.clear();
  }

  private void authenticateConnection(Connection connection) throws IOException {
    for (ApiMessage request :
        List.of(
            new SaslHandshakeRequestData().setMechanism("PLAIN"),
            new SaslAuthenticateRequestData()
                .setAuthBytes(("\0admin\0" + adminPassword).getBytes(StandardCharsets.UTF_8)))) {
      connection.sendRequest(request, request.highestSupportedVersion());
      var _ = connection.readResponse();
    }
  }

  private ProduceRequestData createProduceRequest(int producerId) {
    var topic = new ProduceRequestData.TopicProduceData().setTopicId(TOPIC_ID);
    int firstIndex = random.nextInt(PARTITION_COUNT);
    for (int count = random.nextInt(MAX_REQUEST_BATCH_COUNT); count >= 0; count--) {
      int index = (firstIndex + count) % PARTITION_COUNT;
      var record =
          new SimpleRecord(
              System.currentTimeMillis(),
              new byte[Long.BYTES],
              new byte[random.nextInt(MAX_VALUE_SIZE_BYTES)]);
      MemoryRecords batch =
          MemoryRecords.withIdempotentRecords(
              Compression.NONE,
              producerId,
              (short) 0,
              sequencesByProducerId[producerId][index],
              record);
      topic
          .partitionData()
          .add(new ProduceRequestData.PartitionProduceData().setIndex(index).setRecords(batch));
    }
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(TIMEOUT_MS);
    request.topicData().add(topic);
    return request;
  }

  private final class Consumer {
    final Connection connection;
    private final Map<Integer, Long> changedOffsetsByIndex = new HashMap<>();
    private int sessionId;
    private int sessionEpoch;

    Consumer(Connection connection) {
      this.connection = connection;
      for (int index = 0; index < PARTITION_COUNT; index++) {
        // The last record is in the previous owner's WAL or in the object store.
        changedOffsetsByIndex.put(index, Math.max(0, endOffsets[index] - 1));
      }
    }

    void sendFetch() throws IOException {
      var topic = new FetchRequestData.FetchTopic().setTopicId(TOPIC_ID);
      changedOffsetsByIndex.forEach(
          (index, offset) ->
              topic
                  .partitions()
                  .add(
                      new FetchRequestData.FetchPartition()
                          .setPartition(index)
                          .setFetchOffset(offset)
                          .setPartitionMaxBytes(1 << 20)));
      changedOffsetsByIndex.clear();
      connection.sendRequest(
          new FetchRequestData()
              .setMaxWaitMs(50)
              .setMinBytes(1)
              .setSessionId(sessionId)
              .setSessionEpoch(sessionEpoch++)
              .setTopics(List.of(topic)),
          FETCH_VERSION);
    }

    void readFetchResponse() throws IOException {
      var response = new FetchResponseData(connection.readResponse(), FETCH_VERSION);
      sessionId = response.sessionId();
      for (var topic : response.responses()) {
        for (var partition : topic.partitions()) {
          if (partition.errorCode() == 0 && partition.records() != null) {
            fetchedBytes += partition.records().sizeInBytes();
            changedOffsetsByIndex.put(partition.partitionIndex(), partition.highWatermark());
          }
        }
      }
    }
  }

  /** Has at most one request in flight. */
  private static final class Connection {
    final Socket socket;
    private short responseHeaderVersion;

    Connection(int port) throws IOException {
      socket = new Socket(InetAddress.ofLiteral(HOST), port);
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(TIMEOUT_MS);
    }

    void sendRequest(ApiMessage request, short version) throws IOException {
      var header = new RequestHeader(ApiKeys.forId(request.apiKey()), version, "warm-up", 0);
      responseHeaderVersion = header.apiKey().responseHeaderVersion(version);
      ByteBuffer body =
          RequestUtils.serialize(header.data(), header.headerVersion(), request, version);
      ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + body.remaining());
      socket.getOutputStream().write(frame.putInt(body.remaining()).put(body).array());
    }

    ByteBufferAccessor readResponse() throws IOException {
      var input = new DataInputStream(socket.getInputStream());
      var frame = new byte[input.readInt()];
      input.readFully(frame);
      ByteBuffer body = ByteBuffer.wrap(frame);
      var _ = ResponseHeader.parse(body, responseHeaderVersion);
      return new ByteBufferAccessor(body);
    }
  }
}
