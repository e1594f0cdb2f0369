package io.tidelog.broker.security;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.broker.limits.HeapShare;
import io.tidelog.metadata.model.ClusterView;
import java.net.InetAddress;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.metadata.ClientQuotaRecord;
import org.apache.kafka.common.metrics.Quota;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.Sanitizer;
import org.apache.kafka.image.ClientQuotaImage;
import org.apache.kafka.image.ClientQuotasImage;
import org.apache.kafka.network.Session;
import org.apache.kafka.server.config.ClientQuotaManagerConfig;
import org.apache.kafka.server.config.QuotaConfig;
import org.apache.kafka.server.quota.ClientQuotaEntity.ConfigEntity;
import org.apache.kafka.server.quota.ClientQuotaManager;
import org.apache.kafka.server.quota.QuotaType;
import org.jspecify.annotations.Nullable;

/**
 * The client quotas of this broker, measured by Kafka's quota managers. A manager exists only once
 * a quota of its type has been defined. Thread-safe.
 */
final class Quotas implements AutoCloseable {
  static final EntryFormat<ClientQuotaRecord> FORMAT =
      new EntryFormat<>(
          "quota.v1/",
          ClientQuotaRecord::new,
          record -> new ClientQuotaRecord().setEntity(record.entity()).setKey(record.key()));
  static final Map<String, QuotaType> TYPES_BY_KEY =
      Map.of(
          QuotaConfig.PRODUCER_BYTE_RATE_OVERRIDE_CONFIG,
          QuotaType.PRODUCE,
          QuotaConfig.CONSUMER_BYTE_RATE_OVERRIDE_CONFIG,
          QuotaType.FETCH,
          QuotaConfig.REQUEST_PERCENTAGE_OVERRIDE_CONFIG,
          QuotaType.REQUEST);

  private static final double PERCENT_SECONDS_PER_NS = 100.0 / TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_REQUEST_THROTTLE_MS = 1000;

  private static final int MAX_CLIENT_ID_LENGTH = 256;
  private static final long MAX_METRIC_COUNT = HeapShare.getHeapBytes() / (64 << 10);

  private record State(
      ClientQuotasImage image,
      Map<QuotaType, ClientQuotaManager> activeManagers,
      Set<String> namedClientIds) {}

  private final EntryCache<ClientQuotaRecord, State> state;
  private final Counter throttleSeconds;
  private final Map<QuotaType, ClientQuotaManager> managers = new ConcurrentHashMap<>();
  private final Map<QuotaType, QuotaSensors> sensorRegistries = new ConcurrentHashMap<>();

  /** Confined to {@link #applyRecords}, whose calls the cache serializes. */
  private Set<ClientQuotaRecord> appliedRecords = Set.of();

  Quotas(Supplier<ClusterView> view, PrometheusRegistry metrics) {
    state = new EntryCache<>(view, FORMAT, this::applyRecords);
    throttleSeconds =
        Counter.builder()
            .name("tidelog_kafka_throttle_seconds_total")
            .help("The time for which quotas have paused connections")
            .labelNames("api")
            .withoutExemplars()
            .register(metrics);
  }

  ClientQuotasImage getImage() {
    return state.getValue().image();
  }

  boolean isEmpty() {
    return state.getValue().activeManagers().isEmpty();
  }

  /** Returns null unless a quota of {@code type} is defined. */
  @Nullable ClientQuotaManager findManager(QuotaType type) {
    return state.getValue().activeManagers().get(type);
  }

  /** Counts {@code amount} against the client's quota, and returns its throttle time. */
  int chargeQuota(QuotaType type, Session session, String clientId, double amount) {
    ClientQuotaManager manager = findManager(type);
    if (manager == null) {
      return 0;
    }
    int throttleMs =
        Math.min(
            type == QuotaType.REQUEST ? MAX_REQUEST_THROTTLE_MS : Integer.MAX_VALUE,
            manager.recordAndGetThrottleTimeMs(
                session,
                limitClientId(type, session, clientId),
                amount,
                System.currentTimeMillis()));
    if (throttleMs > 0) {
      throttleSeconds.labelValues(type.toString()).inc(throttleMs / 1000.0);
    }
    return throttleMs;
  }

  /** Returns what the client's quota allows in its whole window. */
  int getMaxBytes(QuotaType type, Session session, String clientId) {
    ClientQuotaManager manager = findManager(type);
    return manager == null
        ? Integer.MAX_VALUE
        : (int) manager.maxValueInQuotaWindow(session, limitClientId(type, session, clientId));
  }

  int chargeThreadTime(RequestContext context, long durationNs) {
    return findManager(QuotaType.REQUEST) == null
        ? 0
        : chargeQuota(
            QuotaType.REQUEST,
            new Session(context.principal, context.clientAddress),
            context.clientId(),
            (double) durationNs * PERCENT_SECONDS_PER_NS);
  }

  /** Returns the id under which a client is measured. New ids beyond the limit share one quota. */
  String limitClientId(QuotaType type, Session session, String clientId) {
    String truncated = clientId.substring(0, Math.min(clientId.length(), MAX_CLIENT_ID_LENGTH));
    if (state.getValue().namedClientIds().contains(clientId)) {
      return clientId;
    }
    return requireNonNull(sensorRegistries.get(type)).admitsClient(session, truncated)
        ? truncated
        : "other";
  }

  /** Returns the connection_creation_rate of an address, which is infinite without a quota. */
  double getConnectionRate(InetAddress address) {
    Map<ClientQuotaEntity, ClientQuotaImage> entities = getImage().entities();
    return Stream.of(address.getHostAddress(), null)
        .map(
            name ->
                entities.get(
                    new ClientQuotaEntity(Collections.singletonMap(ClientQuotaEntity.IP, name))))
        .filter(Objects::nonNull)
        .map(quota -> quota.quotas().get(QuotaConfig.IP_CONNECTION_RATE_OVERRIDE_CONFIG))
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }

  @Override
  public void close() {
    managers.values().forEach(ClientQuotaManager::shutdown);
    sensorRegistries.values().forEach(QuotaSensors::close);
  }

  private State applyRecords(List<ClientQuotaRecord> records) {
    Set<ClientQuotaRecord> identities =
        records.stream().map(FORMAT.getIdentity()).collect(Collectors.toSet());
    appliedRecords.stream()
        .filter(record -> !identities.contains(FORMAT.getIdentity().apply(record)))
        .forEach(record -> updateQuota(record, Optional.empty()));
    Map<ClientQuotaEntity, Map<String, Double>> valuesByEntity = new HashMap<>();
    Map<QuotaType, ClientQuotaManager> activeManagers = new EnumMap<>(QuotaType.class);
    for (ClientQuotaRecord record : records) {
      if (!appliedRecords.contains(record)) {
        updateQuota(record, Optional.of(Quota.upperBound(record.value())));
      }
      valuesByEntity
          .computeIfAbsent(ClientQuotaImage.dataToEntity(record.entity()), _ -> new HashMap<>())
          .put(record.key(), record.value());
      if (TYPES_BY_KEY.containsKey(record.key())) {
        activeManagers.put(getType(record), getManager(getType(record)));
      }
    }
    appliedRecords = Set.copyOf(records);
    return new State(
        new ClientQuotasImage(
            valuesByEntity.entrySet().stream()
                .collect(
                    Collectors.toMap(
                        Map.Entry::getKey, entry -> new ClientQuotaImage(entry.getValue())))),
        activeManagers,
        valuesByEntity.keySet().stream()
            .map(entity -> entity.entries().get(ClientQuotaEntity.CLIENT_ID))
            .filter(Objects::nonNull)
            .collect(Collectors.toSet()));
  }

  private void updateQuota(ClientQuotaRecord record, Optional<Quota> quota) {
    if (!TYPES_BY_KEY.containsKey(record.key())) {
      return;
    }
    Optional<ConfigEntity> user = Optional.empty();
    Optional<ConfigEntity> clientId = Optional.empty();
    for (ClientQuotaRecord.EntityData part : record.entity()) {
      String name = part.entityName();
      if (part.entityType().equals(ClientQuotaEntity.USER)) {
        user =
            Optional.of(
                name == null
                    ? ClientQuotaManager.DEFAULT_USER_ENTITY
                    : new ClientQuotaManager.UserEntity(Sanitizer.sanitize(name)));
      } else {
        clientId =
            Optional.of(
                name == null
                    ? ClientQuotaManager.DEFAULT_USER_CLIENT_ID
                    : new ClientQuotaManager.ClientIdEntity(name));
      }
    }
    getManager(getType(record)).updateQuota(user, clientId, quota);
  }

  private ClientQuotaManager getManager(QuotaType type) {
    return managers.computeIfAbsent(
        type,
        _ -> {
          var sensors =
              new QuotaSensors(type, Time.SYSTEM, MAX_METRIC_COUNT, ForkJoinPool.commonPool());
          sensorRegistries.put(type, sensors);
          return new ClientQuotaManager(
              new ClientQuotaManagerConfig(), sensors.getRegistry(), type, Time.SYSTEM, "");
        });
  }

  private static QuotaType getType(ClientQuotaRecord record) {
    return requireNonNull(TYPES_BY_KEY.get(record.key()));
  }
}
