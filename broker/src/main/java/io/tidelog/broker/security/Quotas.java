package io.tidelog.broker.security;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.metadata.model.ClusterView;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.metadata.ClientQuotaRecord;
import org.apache.kafka.common.metrics.MetricConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.metrics.Quota;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.Sanitizer;
import org.apache.kafka.image.ClientQuotaImage;
import org.apache.kafka.image.ClientQuotasImage;
import org.apache.kafka.server.config.ClientQuotaManagerConfig;
import org.apache.kafka.server.config.QuotaConfig;
import org.apache.kafka.server.quota.ClientQuotaEntity.ConfigEntity;
import org.apache.kafka.server.quota.ClientQuotaManager;
import org.apache.kafka.server.quota.QuotaType;
import org.jspecify.annotations.Nullable;

/**
 * The byte rate quotas of this broker, measured by Kafka's quota managers. A manager exists only
 * once a quota of its type has been defined. Thread-safe.
 */
final class Quotas implements AutoCloseable {
  static final EntryFormat<ClientQuotaRecord> FORMAT =
      new EntryFormat<>(
          "quota.v1/",
          ClientQuotaRecord::new,
          record -> new ClientQuotaRecord().setEntity(record.entity()).setKey(record.key()));
  static final Map<String, QuotaType> TYPES_BY_KEY =
      Map.of(
          QuotaConfig.PRODUCER_BYTE_RATE_OVERRIDE_CONFIG, QuotaType.PRODUCE,
          QuotaConfig.CONSUMER_BYTE_RATE_OVERRIDE_CONFIG, QuotaType.FETCH);

  private record State(
      ClientQuotasImage image, Map<QuotaType, ClientQuotaManager> activeManagers) {}

  private final EntryCache<ClientQuotaRecord, State> state;
  private final Counter throttleSeconds;
  private final Map<QuotaType, ClientQuotaManager> managers = new ConcurrentHashMap<>();
  private final List<Metrics> sensorRegistries = new CopyOnWriteArrayList<>();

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

  /** Returns null unless a quota of {@code type} is defined. */
  @Nullable ClientQuotaManager findManager(QuotaType type) {
    return state.getValue().activeManagers().get(type);
  }

  void recordThrottle(QuotaType type, int throttleMs) {
    throttleSeconds.labelValues(type.toString()).inc(throttleMs / 1000.0);
  }

  @Override
  public void close() {
    managers.values().forEach(ClientQuotaManager::shutdown);
    sensorRegistries.forEach(Metrics::close);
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
      activeManagers.put(getType(record), getManager(getType(record)));
    }
    appliedRecords = Set.copyOf(records);
    return new State(
        new ClientQuotasImage(
            valuesByEntity.entrySet().stream()
                .collect(
                    Collectors.toMap(
                        Map.Entry::getKey, entry -> new ClientQuotaImage(entry.getValue())))),
        activeManagers);
  }

  private void updateQuota(ClientQuotaRecord record, Optional<Quota> quota) {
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
              new Metrics(
                  new MetricConfig(), new ArrayList<>(), Time.SYSTEM, /* enableExpiration= */ true);
          sensorRegistries.add(sensors);
          return new ClientQuotaManager(
              new ClientQuotaManagerConfig(), sensors, type, Time.SYSTEM, "");
        });
  }

  private static QuotaType getType(ClientQuotaRecord record) {
    return requireNonNull(TYPES_BY_KEY.get(record.key()));
  }
}
