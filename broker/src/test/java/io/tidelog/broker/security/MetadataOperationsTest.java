package io.tidelog.broker.security;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.tidelog.broker.discovery.MetadataHandler;
import io.tidelog.broker.discovery.UnresponsiveBrokerDetector;
import io.tidelog.broker.forwarding.HomeSelector;
import io.tidelog.broker.network.ApiRegistry;
import io.tidelog.broker.network.ClientStates;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.network.MemoryBudget;
import io.tidelog.broker.network.ResponseBody;
import io.tidelog.common.Address;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.state.ClusterState;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Metadata responses that wait for memory before they are encoded. */
class MetadataOperationsTest {
  private static final short VERSION = 12;
  private static final int PARTITION_COUNT = 40_000;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void copiesNoTopicBeforeTheResponseHasItsMemory(boolean allTopics) {
    ClusterView view = createView(1, 0);
    var access = new AccessControl(new Settings(Map.of()), () -> view);
    var handler =
        new MetadataHandler(
            () -> view,
            access,
            new ApiRegistry.AutomaticTopicCreator(() -> false, null),
            new UnresponsiveBrokerDetector(0, view, Runnable::run, _ -> {}),
            new HomeSelector(new Settings(Map.of())),
            new MemoryBudget(1 << 20),
            /* hotPartitionIds= */ null);
    KafkaRequest request = createRequest(allTopics);
    handler.handleRequest(request, request.client()).join();

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    ResponseBody body = handler.handleRequest(request, request.client()).join();
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    assertTrue(allocatedBytes < body.sizeBytes() / 10, "allocatedBytes=" + allocatedBytes);

    ByteBuf encoded = body.encoder().apply(0);
    var topic =
        new MetadataResponseData(new ByteBufferAccessor(encoded.nioBuffer()), VERSION)
            .topics()
            .find("telemetry");
    encoded.release();
    assertEquals(PARTITION_COUNT, topic.partitions().size());
    assertEquals(
        access.getAllowedOperations(request.context(), ResourceType.TOPIC, "telemetry"),
        topic.topicAuthorizedOperations());
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, false"})
  void namesOnlyListedLeadersAfterAnotherResponseHadALaterView(
      boolean allTopics, boolean includesOperations) {
    ClusterView oldView = createView(1, 0);
    var view = new AtomicReference<>(oldView);
    var handler =
        new MetadataHandler(
            view::get,
            new AccessControl(new Settings(Map.of()), view::get),
            new ApiRegistry.AutomaticTopicCreator(() -> false, null),
            new UnresponsiveBrokerDetector(0, oldView, Runnable::run, _ -> {}),
            new HomeSelector(new Settings(Map.of())),
            new MemoryBudget(1 << 20),
            /* hotPartitionIds= */ null);
    KafkaRequest request = createRequest(allTopics);
    request
        .getBody(MetadataRequest.class)
        .data()
        .setIncludeTopicAuthorizedOperations(includesOperations);
    List<ResponseBody> responses = new ArrayList<>();
    for (ClusterView next : List.of(oldView, createView(2, 7), oldView)) {
      view.set(next);
      responses.add(handler.handleRequest(request, request.client()).join());
    }

    List<Integer> leaderIds = new ArrayList<>();
    for (ResponseBody response : responses) {
      ByteBuf encoded = response.encoder().apply(0);
      var data = new MetadataResponseData(new ByteBufferAccessor(encoded.nioBuffer()), VERSION);
      encoded.release();
      leaderIds.add(data.topics().find("telemetry").partitions().getFirst().leaderId());
    }
    assertEquals(List.of(0, 7, 0), leaderIds);
  }

  private static KafkaRequest createRequest(boolean allTopics) {
    var data =
        new MetadataRequestData()
            .setIncludeTopicAuthorizedOperations(true)
            .setTopics(
                allTopics
                    ? null
                    : List.of(new MetadataRequestData.MetadataRequestTopic().setName("telemetry")));
    var context =
        new RequestContext(
            new RequestHeader(ApiKeys.METADATA, VERSION, "client", 0),
            "connection",
            InetAddress.getLoopbackAddress(),
            KafkaPrincipal.ANONYMOUS,
            new ListenerName("PLAINTEXT"),
            SecurityProtocol.PLAINTEXT,
            ClientInformation.EMPTY,
            false);
    return new KafkaRequest(
        context, new MetadataRequest(data, VERSION), Runnable::run, ClientStates.createClient());
  }

  /** Returns a view whose only broker leads all partitions. */
  private static ClusterView createView(long version, int brokerId) {
    var state = new ClusterState();
    var address = new Address("127.0.0.1", 1);
    state.applyCommand(
        1,
        new BrokerCommand.RegisterBroker(
            brokerId, new UUID(0, 1), "host", address, address, "", 0));
    return ClusterView.EMPTY.applyUpdate(
        new ClusterUpdate(
            version,
            true,
            "cluster",
            List.<Broker>copyOf(state.getFleet().getBrokers()),
            List.of(new Wal(7, "volume", 1 << 30, Wal.Phase.OPEN, brokerId, 7, Wal.UNKNOWN_END)),
            List.of(new Topic(1, new UUID(1, 2), "telemetry", PARTITION_COUNT, Map.of())),
            List.of(),
            IntStream.range(0, PARTITION_COUNT)
                .mapToObj(
                    index -> new Partition(PartitionIds.of(1, index), 3, 7, null, 0, List.of()))
                .toList(),
            Map.of(),
            List.of(),
            List.of()));
  }
}
