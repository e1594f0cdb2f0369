package io.tidelog.broker.security;

import io.tidelog.broker.network.KafkaRequest;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.metadata.ClientQuotaRecord;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.requests.AlterClientQuotasRequest;
import org.apache.kafka.common.requests.AlterClientQuotasResponse;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DescribeClientQuotasRequest;
import org.apache.kafka.image.ClientQuotaImage;
import org.apache.kafka.server.config.QuotaConfig;

/** Answers DescribeClientQuotas and AlterClientQuotas. A quota that is not enforced is refused. */
final class QuotaHandlers {
  private final Quotas quotas;
  private final EntryStore store;

  QuotaHandlers(Quotas quotas, EntryStore store) {
    this.quotas = quotas;
    this.store = store;
  }

  CompletableFuture<DescribeClientQuotasResponseData> describeQuotas(KafkaRequest request) {
    return CompletableFuture.completedFuture(
        quotas.getImage().describe(request.getBody(DescribeClientQuotasRequest.class).data()));
  }

  CompletableFuture<AlterClientQuotasResponseData> alterQuotas(KafkaRequest request) {
    AlterClientQuotasRequest body = request.getBody(AlterClientQuotasRequest.class);
    Map<ClientQuotaEntity, List<ClientQuotaAlteration>> alterationsByEntity =
        body.entries().stream().collect(Collectors.groupingBy(ClientQuotaAlteration::entity));
    Map<ClientQuotaEntity, ApiError> errors = new HashMap<>();
    List<ClientQuotaRecord> records = new ArrayList<>();
    alterationsByEntity.forEach(
        (entity, alterations) -> {
          try {
            validateEntity(entity);
            List<ClientQuotaRecord> changes = toRecords(entity, alterations);
            records.addAll(body.validateOnly() ? List.of() : changes);
            errors.put(entity, ApiError.NONE);
          } catch (InvalidRequestException e) {
            errors.put(entity, ApiError.fromThrowable(e));
          }
        });
    return store
        .changeRecords(
            request,
            Quotas.FORMAT,
            records.stream().filter(record -> !record.remove()).toList(),
            records.stream().filter(ClientQuotaRecord::remove).toList())
        .thenApply(
            outcome -> {
              errors.replaceAll((_, error) -> error.isFailure() ? error : outcome);
              return AlterClientQuotasResponse.fromQuotaEntities(errors, 0).data();
            });
  }

  static void validateEntity(ClientQuotaEntity entity) {
    if (entity.entries().isEmpty()) {
      throw new InvalidRequestException("The quota entity is empty");
    }
    if (entity.entries().keySet().equals(Set.of(ClientQuotaEntity.IP))) {
      return;
    }
    entity
        .entries()
        .forEach(
            (type, name) -> {
              if (!type.equals(ClientQuotaEntity.USER)
                  && !type.equals(ClientQuotaEntity.CLIENT_ID)) {
                throw new InvalidRequestException(
                    "Quota entity type "
                        + type
                        + " is not supported; use user, client-id or both, or ip alone");
              }
              if ("".equals(name)) {
                throw new InvalidRequestException(
                    "The name of the quota entity " + type + " is empty");
              }
            });
  }

  static List<ClientQuotaRecord> toRecords(
      ClientQuotaEntity entity, List<ClientQuotaAlteration> alterations) {
    Collection<ClientQuotaAlteration.Op> operations = alterations.getFirst().ops();
    if (alterations.size() > 1
        || operations.stream().map(ClientQuotaAlteration.Op::key).distinct().count()
            < operations.size()) {
      throw new InvalidRequestException("The request repeats an entity or a key: " + entity);
    }
    List<ClientQuotaRecord.EntityData> sortedEntity =
        ClientQuotaImage.entityToData(entity).stream()
            .map(QuotaHandlers::normalizeAddress)
            .sorted(Comparator.comparing(ClientQuotaRecord.EntityData::entityType))
            .toList();
    // An unsupported key is never stored, and each record repeats the entity's long names.
    return operations.stream()
        .filter(
            operation ->
                operation.value() != null || getSupportedKeys(entity).contains(operation.key()))
        .map(
            operation -> {
              var record = new ClientQuotaRecord().setEntity(sortedEntity).setKey(operation.key());
              return operation.value() == null
                  ? record.setRemove(true)
                  : record.setValue(validateValue(entity, operation.key(), operation.value()));
            })
        .toList();
  }

  private static ClientQuotaRecord.EntityData normalizeAddress(ClientQuotaRecord.EntityData part) {
    if (!part.entityType().equals(ClientQuotaEntity.IP) || part.entityName() == null) {
      return part;
    }
    try {
      return part.setEntityName(InetAddress.ofLiteral(part.entityName()).getHostAddress());
    } catch (IllegalArgumentException e) {
      throw new InvalidRequestException(part.entityName() + " is not an IP address", e);
    }
  }

  private static Set<String> getSupportedKeys(ClientQuotaEntity entity) {
    return entity.entries().containsKey(ClientQuotaEntity.IP)
        ? Set.of(QuotaConfig.IP_CONNECTION_RATE_OVERRIDE_CONFIG)
        : Quotas.TYPES_BY_KEY.keySet();
  }

  private static double validateValue(ClientQuotaEntity entity, String key, double value) {
    Set<String> supportedKeys = getSupportedKeys(entity);
    if (!supportedKeys.contains(key)) {
      throw new InvalidRequestException(
          "Quota " + key + " is not supported; use one of " + new TreeSet<>(supportedKeys));
    }
    boolean fractional = key.equals(QuotaConfig.REQUEST_PERCENTAGE_OVERRIDE_CONFIG);
    if (!(value > 0 && value <= (double) Long.MAX_VALUE)
        || (!fractional && value != Math.rint(value))) {
      throw new InvalidRequestException(
          "Quota "
              + key
              + "="
              + value
              + " is not a positive "
              + (fractional ? "number" : "integer"));
    }
    return value;
  }
}
