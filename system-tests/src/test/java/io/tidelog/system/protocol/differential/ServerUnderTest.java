package io.tidelog.system.protocol.differential;

import static io.tidelog.system.KafkaClients.getResult;

import io.tidelog.cli.admin.Polling;
import io.tidelog.common.Address;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;

/**
 * One side of the differential test: a single broker with ACLs on. The test's own host may do
 * everything, and a second loopback address gets random ACLs in each sequence.
 */
final class ServerUnderTest implements AutoCloseable {
  private static final String PRIVILEGED_HOST = "127.0.0.1";
  private static final String RESTRICTED_HOST = "127.0.0.2";
  private static final Set<String> TRANSIENT_ERRORS =
      Set.of(
          "COORDINATOR_LOAD_IN_PROGRESS",
          "COORDINATOR_NOT_AVAILABLE",
          "NOT_COORDINATOR",
          "CONCURRENT_TRANSACTIONS");
  private static final String PROBE_TOPIC = "propagation-probe";
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final Address address;
  private final Admin admin;
  private final WireClient observer;
  private Namespace names;
  private ServerState state;
  private String clientHost;
  private WireClient client;

  ServerUnderTest(String bootstrap) {
    address = Address.parseAddress(bootstrap);
    admin = Admin.create(Map.of("bootstrap.servers", bootstrap));
    observer = new WireClient(address);
    createAcls(
        Stream.of(
                ResourceType.CLUSTER,
                ResourceType.TOPIC,
                ResourceType.GROUP,
                ResourceType.TRANSACTIONAL_ID)
            .map(
                type ->
                    createAcl(
                        type,
                        type == ResourceType.CLUSTER ? Resource.CLUSTER_NAME : "*",
                        PRIVILEGED_HOST,
                        AclOperation.ALL))
            .toList());
    getResult(admin.createTopics(List.of(new NewTopic(PROBE_TOPIC, 1, (short) 1))).all());
    for (byte keyType = 0; keyType < 2; keyType++) {
      var request = new FindCoordinatorRequestData().setKey("key").setKeyType(keyType);
      TestCluster.waitUntil(
          "the coordinators exist",
          () -> observer.<FindCoordinatorResponseData>callBroker(request, 3).errorCode() == 0);
    }
  }

  ApiVersionsResponseData.ApiVersionCollection getApiVersions() {
    return observer.<ApiVersionsResponseData>callBroker(new ApiVersionsRequestData(), 0).apiKeys();
  }

  ServerState getState() {
    return state;
  }

  static AclBinding createRestrictedAcl(ResourceType type, String name, AclOperation operation) {
    return createAcl(type, name, RESTRICTED_HOST, operation);
  }

  /** Creates the topics. The sequence is subject to {@code acls} unless that is empty. */
  void beginSequence(Namespace names, List<AclBinding> acls) {
    this.names = names;
    state = new ServerState();
    clientHost = acls.isEmpty() ? PRIVILEGED_HOST : RESTRICTED_HOST;
    createAcls(acls);
    getResult(
        admin
            .createTopics(
                IntStream.range(0, Namespace.TOPIC_CONFIGS.size())
                    .mapToObj(
                        index ->
                            new NewTopic(
                                    names.getTopic(index), Namespace.PARTITION_COUNT, (short) 1)
                                .configs(Namespace.TOPIC_CONFIGS.get(index)))
                    .toList())
            .all());
    // Two heartbeats could be within that interval on one server, and beyond it on the other.
    setGroupConfigs(Map.of("consumer.assignment.interval.ms", "0"));
    client = connectClient();
  }

  /** Applies to every group of the sequence. */
  void setGroupConfigs(Map<String, String> configs) {
    List<AlterConfigOp> changes =
        configs.entrySet().stream()
            .map(
                config ->
                    new AlterConfigOp(
                        new ConfigEntry(config.getKey(), config.getValue()),
                        AlterConfigOp.OpType.SET))
            .toList();
    Map<ConfigResource, Collection<AlterConfigOp>> operations = new HashMap<>();
    for (int index = 0; index < Namespace.NAME_COUNT; index++) {
      operations.put(new ConfigResource(ConfigResource.Type.GROUP, names.getGroup(index)), changes);
    }
    getResult(admin.incrementalAlterConfigs(operations).all());
  }

  void endSequence() {
    client.close();
    getResult(
        admin
            .deleteAcls(
                List.of(
                    new AclBindingFilter(
                        ResourcePatternFilter.ANY,
                        new AccessControlEntryFilter(
                            null, RESTRICTED_HOST, AclOperation.ANY, AclPermissionType.ANY))))
            .all());
    getResult(
        admin
            .deleteTopics(
                getResult(admin.listTopics().names()).stream()
                    .filter(name -> name.startsWith(names.prefix()))
                    .toList())
            .all());
  }

  /**
   * Waits until the broker acts on every change that it has confirmed, and learns the ids of the
   * topics.
   */
  void awaitPropagation() {
    // Kafka publishes its metadata in order, and a change is visible before it is fully published.
    awaitNewQuota();
    awaitNewQuota();
    var pending =
        new ListTransactionsRequestData()
            .setStateFilters(List.of("PrepareCommit", "PrepareAbort", "PrepareEpochFence"));
    TestCluster.waitUntil(
        "all markers are written",
        () ->
            observer
                .<ListTransactionsResponseData>callBroker(pending, 0)
                .transactionStates()
                .isEmpty());

    var request = new MetadataRequestData().setTopics(null);
    state.recordResponse(request, observer.callBroker(request, 12));
  }

  /**
   * Writes to the offsets partition of each group. Kafka's coordinator creates a group in memory
   * even for a commit that stores nothing, and reads find it after the partition's next write.
   */
  void publishGroups() {
    for (int index = 0; index < Namespace.NAME_COUNT; index++) {
      String group = names.getGroup(index);
      // This name is outside the namespace, and has the same hash code.
      String probeGroup =
          "%c%c%s".formatted(group.charAt(0) - 1, group.charAt(1) + 31, group.substring(2));
      TestCluster.waitUntil(
          "the probe's offset is committed", () -> commitOffset(probeGroup, "") == Errors.NONE);
    }
  }

  Errors commitOffset(String group, String metadata) {
    var partition = new OffsetCommitRequestPartition().setCommittedMetadata(metadata);
    var topic =
        new OffsetCommitRequestTopic().setName(PROBE_TOPIC).setPartitions(List.of(partition));
    OffsetCommitResponseData response =
        observer.callBroker(
            new OffsetCommitRequestData().setGroupId(group).setTopics(List.of(topic)), 8);
    return Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }

  String getGroupState(String group) {
    var request = new DescribeGroupsRequestData().setGroups(List.of(group));
    return observer
        .<DescribeGroupsResponseData>callBroker(request, 5)
        .groups()
        .getFirst()
        .groupState();
  }

  /**
   * Returns the response, or null if the server closed the connection. Retries transient errors.
   */
  ApiMessage sendRequest(ApiMessage request, short version) {
    for (int attempt = 1; ; attempt++) {
      ApiMessage response;
      try {
        response = client.callBroker(request, version);
      } catch (UncheckedIOException e) {
        client.close();
        client = connectClient();
        return null;
      }
      if (attempt == MAX_ATTEMPT_COUNT
          || request instanceof ProduceRequestData
          || Collections.disjoint(
              TRANSIENT_ERRORS, ResponseFields.flattenResponse(response, names, state).values())) {
        state.recordResponse(request, response);
        return response;
      }
      Polling.sleepFor(RETRY_DELAY);
    }
  }

  @Override
  public void close() {
    observer.close();
    admin.close();
  }

  private void awaitNewQuota() {
    var entity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "propagation-probe"));
    double rate = (double) System.nanoTime();
    getResult(
        admin
            .alterClientQuotas(
                List.of(
                    new ClientQuotaAlteration(
                        entity, List.of(new ClientQuotaAlteration.Op("producer_byte_rate", rate)))))
            .all());
    TestCluster.waitUntil(
        "the quota is visible",
        () ->
            Map.of("producer_byte_rate", rate)
                .equals(
                    getResult(admin.describeClientQuotas(ClientQuotaFilter.all()).entities())
                        .get(entity)));
  }

  private WireClient connectClient() {
    try {
      return new WireClient(
          new Socket(address.host(), address.port(), InetAddress.ofLiteral(clientHost), 0));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void createAcls(List<AclBinding> acls) {
    getResult(admin.createAcls(acls).all());
  }

  private static AclBinding createAcl(
      ResourceType type, String name, String host, AclOperation operation) {
    return new AclBinding(
        new ResourcePattern(type, name, PatternType.LITERAL),
        new AccessControlEntry(
            KafkaPrincipal.ANONYMOUS.toString(), host, operation, AclPermissionType.ALLOW));
  }
}
