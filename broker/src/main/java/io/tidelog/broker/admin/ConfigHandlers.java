package io.tidelog.broker.admin;

import static java.util.Objects.requireNonNullElse;

import io.tidelog.broker.control.ChangeSubmitter;
import io.tidelog.broker.control.ConfigChange;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.Decision;
import io.tidelog.broker.control.Futures;
import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.group.GroupSettings;
import io.tidelog.broker.limits.HeapShare;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.ClusterView;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsSynonym;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.ListConfigResourcesResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterConfigsRequest;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.apache.kafka.common.requests.ListConfigResourcesRequest;
import org.jspecify.annotations.Nullable;

/** Answers DescribeConfigs, AlterConfigs, IncrementalAlterConfigs and ListConfigResources. */
final class ConfigHandlers {
  /** A described config takes about 256 bytes, so a response takes at most 1/8 of the heap. */
  private static final long MAX_DESCRIBED_CONFIG_COUNT = HeapShare.HEADROOM.getBytes() / 256;

  private final LogAccess logAccess;
  private final ControllerAccess controller;
  private final Map<Byte, ConfigStore> storesByType = new TreeMap<>();

  /** An operation on one setting. */
  private record Edit(String key, @Nullable OpType operation, @Nullable String value) {}

  private record ResourceKey(byte type, String name) {}

  /** The edits of one resource. With {@code replace}, settings without an edit are removed. */
  private record Alteration(ResourceKey resource, List<Edit> edits, boolean replace) {}

  ConfigHandlers(
      Settings settings,
      GroupSettings groupSettings,
      LogAccess logAccess,
      ControllerAccess controller) {
    this.logAccess = logAccess;
    this.controller = controller;
    var topics = new TopicConfigStore();
    storesByType.put(ConfigResource.Type.TOPIC.id(), topics);
    storesByType.put(
        ConfigResource.Type.BROKER.id(), new BrokerConfigStore(settings, groupSettings, topics));
    storesByType.put(
        ConfigResource.Type.BROKER_LOGGER.id(),
        new LoggerConfigStore(settings.getValue(NodeSettings.NODE_ID)));
    storesByType.put(ConfigResource.Type.GROUP.id(), new GroupConfigStore(groupSettings));
  }

  CompletableFuture<DescribeConfigsResponseData> describeConfigs(KafkaRequest request) {
    DescribeConfigsRequestData data = request.getBody(DescribeConfigsRequest.class).data();
    ClusterView view = logAccess.getView();
    var response = new DescribeConfigsResponseData();
    // A result is a thousand times the size of its request, so a repeated resource is answered
    // once.
    Set<ResourceKey> described = new HashSet<>();
    long configCount = 0;
    for (DescribeConfigsResource resource : data.resources()) {
      if (!described.add(new ResourceKey(resource.resourceType(), resource.resourceName()))) {
        continue;
      }
      var result =
          new DescribeConfigsResponseData.DescribeConfigsResult()
              .setResourceType(resource.resourceType())
              .setResourceName(resource.resourceName());
      Set<String> keys = new HashSet<>(requireNonNullElse(resource.configurationKeys(), List.of()));
      try {
        result.setConfigs(
            getStore(resource.resourceType())
                .describeConfigs(view, resource.resourceName())
                .stream()
                .filter(config -> keys.isEmpty() || keys.contains(config.name()))
                .map(config -> buildResult(config, data))
                .toList());
      } catch (ApiException e) {
        result.setErrorCode(Errors.forException(e).code()).setErrorMessage(e.getMessage());
      }
      response.results().add(result);
      configCount += result.configs().size();
      if (configCount > MAX_DESCRIBED_CONFIG_COUNT) {
        throw new InvalidRequestException(
            "The response would have more than "
                + MAX_DESCRIBED_CONFIG_COUNT
                + " configs; describe fewer resources at once");
      }
    }
    return CompletableFuture.completedFuture(response);
  }

  CompletableFuture<AlterConfigsResponseData> alterConfigs(KafkaRequest request) {
    AlterConfigsRequestData data = request.getBody(AlterConfigsRequest.class).data();
    return applyAlterations(
            request,
            data.resources().stream().map(ConfigHandlers::toReplacement).toList(),
            data.validateOnly(),
            (resource, error) ->
                new AlterConfigsResponseData.AlterConfigsResourceResponse()
                    .setResourceType(resource.type())
                    .setResourceName(resource.name())
                    .setErrorCode(error.error().code())
                    .setErrorMessage(error.message()))
        .thenApply(results -> new AlterConfigsResponseData().setResponses(results));
  }

  CompletableFuture<IncrementalAlterConfigsResponseData> alterConfigsIncrementally(
      KafkaRequest request) {
    IncrementalAlterConfigsRequestData data =
        request.getBody(IncrementalAlterConfigsRequest.class).data();
    return applyAlterations(
            request,
            data.resources().stream().map(ConfigHandlers::toIncrementalAlteration).toList(),
            data.validateOnly(),
            (resource, error) ->
                new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
                    .setResourceType(resource.type())
                    .setResourceName(resource.name())
                    .setErrorCode(error.error().code())
                    .setErrorMessage(error.message()))
        .thenApply(results -> new IncrementalAlterConfigsResponseData().setResponses(results));
  }

  CompletableFuture<ListConfigResourcesResponseData> listConfigResources(KafkaRequest request) {
    List<Byte> types = request.getBody(ListConfigResourcesRequest.class).data().resourceTypes();
    var response = new ListConfigResourcesResponseData();
    storesByType.forEach(
        (type, store) -> {
          if (types.isEmpty() || types.contains(type)) {
            store
                .listResources(logAccess.getView())
                .forEach(
                    name ->
                        response
                            .configResources()
                            .add(
                                new ListConfigResourcesResponseData.ConfigResource()
                                    .setResourceType(type)
                                    .setResourceName(name)));
          }
        });
    return CompletableFuture.completedFuture(response);
  }

  private ConfigStore getStore(byte resourceType) {
    ConfigStore store = storesByType.get(resourceType);
    if (store == null) {
      throw new InvalidRequestException(
          "Unsupported resource type " + ConfigResource.Type.forId(resourceType));
    }
    return store;
  }

  private static Alteration toReplacement(AlterConfigsRequestData.AlterConfigsResource resource) {
    return new Alteration(
        new ResourceKey(resource.resourceType(), resource.resourceName()),
        resource.configs().stream()
            .map(config -> new Edit(config.name(), OpType.SET, config.value()))
            .toList(),
        true);
  }

  private static Alteration toIncrementalAlteration(
      IncrementalAlterConfigsRequestData.AlterConfigsResource resource) {
    return new Alteration(
        new ResourceKey(resource.resourceType(), resource.resourceName()),
        resource.configs().stream()
            .map(
                config ->
                    new Edit(config.name(), OpType.forId(config.configOperation()), config.value()))
            .toList(),
        false);
  }

  /** Returns a result for each alteration, in order. */
  private <R> CompletableFuture<List<R>> applyAlterations(
      KafkaRequest request,
      List<Alteration> alterations,
      boolean validateOnly,
      BiFunction<ResourceKey, ApiError, R> buildResult) {
    ChangeSubmitter submitter = controller.createSubmitter(request);
    Map<ResourceKey, Long> countsByResource =
        alterations.stream()
            .collect(Collectors.groupingBy(Alteration::resource, Collectors.counting()));
    return Futures.mapInBatches(
        Futures.DEFAULT_BATCH_SIZE,
        request.executor(),
        alterations,
        alteration ->
            Futures.captureApiError(
                    () -> {
                      if (countsByResource.getOrDefault(alteration.resource(), 0L) > 1) {
                        throw new InvalidRequestException(
                            "Each resource must appear at most once.");
                      }
                      return applyAlteration(submitter, alteration, validateOnly);
                    })
                .thenApply(error -> buildResult.apply(alteration.resource(), error)));
  }

  private CompletableFuture<ConfigChange> applyAlteration(
      ChangeSubmitter submitter, Alteration alteration, boolean validateOnly) {
    ConfigStore store = getStore(alteration.resource().type());
    if (store instanceof ReplicatedConfigStore replicated) {
      return submitter.submitChange(
          ControllerAccess.DEFAULT_TIMEOUT_MS,
          view -> {
            ConfigChange change = computeChange(store, view, alteration);
            // A redundant change is submitted too, so that it conflicts with a delayed command.
            return Decision.createDecision(
                validateOnly ? null : replicated.buildCommand(view, change), change);
          });
    }
    ConfigChange change = computeChange(store, logAccess.getView(), alteration);
    if (!validateOnly) {
      ((LoggerConfigStore) store).applyChange(change);
    }
    return CompletableFuture.completedFuture(change);
  }

  private static ConfigChange computeChange(
      ConfigStore store, ClusterView view, Alteration alteration) {
    String name = alteration.resource().name();
    Map<String, String> current = store.getOverrides(view, name);
    Map<String, String> updates = new TreeMap<>();
    Set<String> removedKeys = new TreeSet<>(alteration.replace() ? current.keySet() : Set.of());
    Set<String> editedKeys = new HashSet<>();
    for (Edit edit : alteration.edits()) {
      if (!editedKeys.add(edit.key())) {
        throw new InvalidRequestException("Error due to duplicate config keys: " + edit.key());
      }
      if (edit.operation() == OpType.DELETE) {
        removedKeys.add(edit.key());
      } else {
        updates.put(
            edit.key(), computeValue(edit, () -> store.describeEffectiveConfigs(view, name)));
        removedKeys.remove(edit.key());
      }
    }
    Map<String, String> overrides = new TreeMap<>(current);
    overrides.keySet().removeAll(removedKeys);
    overrides.putAll(updates);
    store.validateOverrides(name, overrides);
    store.validateEffectiveValues(view, name, overrides);
    return new ConfigChange(name, updates, List.copyOf(removedKeys));
  }

  private static String computeValue(Edit edit, Supplier<List<ConfigDescription>> currentConfigs) {
    if (edit.operation() == null || edit.value() == null) {
      throw new InvalidRequestException("Null value or unknown operation for config " + edit.key());
    }
    if (edit.operation() == OpType.SET) {
      return edit.value();
    }
    ConfigDescription current =
        currentConfigs.get().stream()
            .filter(
                config ->
                    config.name().equals(edit.key())
                        && config.definition() != null
                        && config.definition().type == ConfigDef.Type.LIST)
            .findAny()
            .orElseThrow(
                () ->
                    new InvalidConfigurationException(
                        "Cannot "
                            + edit.operation()
                            + " to key "
                            + edit.key()
                            + " because its type is not LIST."));
    Set<String> elements = new LinkedHashSet<>(splitList(Objects.toString(current.value(), "")));
    if (edit.operation() == OpType.APPEND) {
      elements.addAll(splitList(edit.value()));
    } else {
      splitList(edit.value()).forEach(elements::remove);
    }
    return String.join(",", elements);
  }

  private static List<String> splitList(String text) {
    return Arrays.stream(text.split(",", -1))
        .map(String::strip)
        .filter(element -> !element.isEmpty())
        .toList();
  }

  private static DescribeConfigsResourceResult buildResult(
      ConfigDescription config, DescribeConfigsRequestData request) {
    ConfigDef.ConfigKey definition = config.definition();
    var result =
        new DescribeConfigsResourceResult()
            .setName(config.name())
            .setValue(config.value())
            .setReadOnly(config.readOnly())
            .setConfigSource(config.getSource().id())
            .setConfigType(
                (definition == null
                        ? ConfigType.STRING
                        : ConfigType.valueOf(definition.type.name()))
                    .id())
            .setDocumentation(
                definition != null && request.includeDocumentation()
                    ? definition.documentation
                    : null);
    if (request.includeSynonyms()) {
      for (ConfigDescription.Source source : config.synonyms()) {
        result
            .synonyms()
            .add(
                new DescribeConfigsSynonym()
                    .setName(source.name())
                    .setValue(source.value())
                    .setSource(source.type().id()));
      }
    }
    return result;
  }
}
