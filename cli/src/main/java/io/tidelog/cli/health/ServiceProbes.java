package io.tidelog.cli.health;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.cli.config.HttpSettings;
import io.tidelog.cli.diagnosis.Finding;
import io.tidelog.cli.health.HealthSample.ServiceStatus;
import io.tidelog.cli.health.Problem.Kind;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.cloud.service.VolumeRequest;
import io.tidelog.cloud.service.VolumeResponse;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.Address;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerClientSettings;
import io.tidelog.controller.raft.RaftProtocol;
import io.tidelog.controller.raft.RaftProtocol.MemberStatus;
import io.tidelog.rpc.RpcClient;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Probes each controller, volume service and object endpoint of the cluster. */
final class ServiceProbes implements AutoCloseable {
  private static final long TIMEOUT_MS = 3000;
  private static final Duration NODE_INTERVAL = Duration.ofMillis(500);

  /** S3 charges for each listing. */
  private static final Duration OBJECT_STORE_INTERVAL = Duration.ofSeconds(10);

  /** No key has this prefix. */
  private static final String PROBE_PREFIX = "health-probe/";

  /**
   * No volume has this id. Unlike a listing, the request is exempt from the management rate limit.
   */
  private static final VolumeRequest VOLUME_PROBE =
      new VolumeRequest.OpenVolume("health-probe", "health-probe");

  private record VolumeService(int index, Address address) {}

  private final List<CachedProbe<ServiceStatus>> controllerProbes = new ArrayList<>();
  private final List<CachedProbe<ServiceStatus>> storeProbes = new ArrayList<>();
  private final VolumeServiceList configuredServices;

  @GuardedBy("this")
  private Map<VolumeService, CachedProbe<ServiceStatus>> volumeProbes = Map.of();

  private final List<ObjectStore> stores = new ArrayList<>();
  private final Map<URI, Finding> slowStores = new ConcurrentHashMap<>();
  private final RpcClient client;

  ServiceProbes(Settings settings, RpcClient client) {
    this.client = client;
    List<Address> controllers = settings.getValue(ControllerClientSettings.CONTROLLER_ADDRESSES);
    for (int id = 0; id < controllers.size(); id++) {
      addControllerProbe(settings, "Controller " + id, controllers.get(id));
    }
    configuredServices = VolumeSettings.listServices(settings);
    var _ = updateVolumeServices(VolumeServiceList.EMPTY);
    if (settings.hasValue(ObjectStoreSettings.ENDPOINTS)) {
      for (URI endpoint : settings.getValue(ObjectStoreSettings.ENDPOINTS)) {
        addObjectStoreProbe(settings, endpoint);
      }
    }
  }

  synchronized List<CompletableFuture<ServiceStatus>> startProbes() {
    return Stream.of(controllerProbes, volumeProbes.values(), storeProbes)
        .flatMap(Collection::stream)
        .map(CachedProbe::getResult)
        .toList();
  }

  /**
   * Follows the controller leader's list, if the settings name volume services at all. Returns
   * whether the probes have changed.
   */
  synchronized boolean updateVolumeServices(VolumeServiceList leaderList) {
    if (configuredServices.members().isEmpty()) {
      return false;
    }
    List<VolumeServiceList.Member> members =
        (leaderList.changeCount() > 0 ? leaderList : VolumeServiceList.EMPTY)
            .applySettings(configuredServices)
            .members();
    Map<VolumeService, CachedProbe<ServiceStatus>> previous = volumeProbes;
    volumeProbes = new LinkedHashMap<>();
    for (int index = 0; index < members.size(); index++) {
      if (members.get(index).phase() != VolumeServiceList.Phase.REMOVED) {
        var service = new VolumeService(index, members.get(index).address());
        volumeProbes.put(
            service,
            Objects.requireNonNullElseGet(
                previous.get(service),
                () ->
                    createVolumeServiceProbe(
                        "Volume service " + service.index(), service.address())));
      }
    }
    return !volumeProbes.keySet().equals(previous.keySet());
  }

  /** Describes the object endpoints whose latest successful probe was slow. */
  List<Finding> listSlowStores() {
    return List.copyOf(slowStores.values());
  }

  @Override
  public void close() {
    stores.forEach(ObjectStore::close);
  }

  private void addControllerProbe(Settings settings, String name, Address address) {
    controllerProbes.add(
        createProbe(
            name,
            address,
            Kind.CONTROLLER_UNAVAILABLE,
            NODE_INTERVAL,
            () ->
                client
                    .callMethod(address, RaftProtocol.DESCRIBE_MEMBER, false, TIMEOUT_MS)
                    .thenApply(
                        status ->
                            new ServiceStatus(
                                name,
                                address.toString(),
                                describeRole(status),
                                findMirrorProblem(status),
                                status.httpPort() == 0
                                    ? null
                                    : HttpSettings.formatUrl(
                                        settings,
                                        new Address(address.host(), status.httpPort()),
                                        "/")))));
  }

  private static @Nullable Problem findMirrorProblem(MemberStatus status) {
    String serviceId = status.mirror().sharedServiceId();
    if (serviceId.isEmpty()) {
      String problem = status.mirror().redundancyProblem();
      return problem.isEmpty() ? null : Problem.of(Kind.FLEET_DEGRADED, problem);
    }
    return Problem.of(
        Kind.FLEET_DEGRADED,
        "Both volumes of the controllers' mirror are on volume service %s, whose failure would stop all decisions. Check the other services, and the controller leader's network to them."
            .formatted(serviceId));
  }

  /** Throws if the controller does not count towards a majority. */
  private static String describeRole(MemberStatus status) {
    if (!status.awaitedPeerIds().isEmpty()) {
      throw new IllegalStateException(
          status.foreignPeerIds().isEmpty()
              ? "it waits for controllers " + status.awaitedPeerIds()
              : "its data.directory belongs to another cluster than that of controllers "
                  + status.foreignPeerIds());
    }
    if (!status.mirror().problem().isEmpty()) {
      throw new IllegalStateException(
          "it is elected, but cannot serve. " + status.mirror().problem());
    }
    if (!status.mirror().bucketProblem().isEmpty()) {
      throw new IllegalStateException(
          "it leads, but stores no backup. " + status.mirror().bucketProblem());
    }
    if (!status.caughtUp()) {
      throw new IllegalStateException("it has not caught up with a leader");
    }
    return status.leader() ? "leader" : "follower";
  }

  private CachedProbe<ServiceStatus> createVolumeServiceProbe(String name, Address address) {
    return createProbe(
        name,
        address,
        Kind.VOLUME_SERVICE_UNAVAILABLE,
        NODE_INTERVAL,
        () ->
            client
                .callMethod(address, VolumeRequest.METHOD, VOLUME_PROBE, TIMEOUT_MS)
                .thenApply(
                    response ->
                        new ServiceStatus(
                            name, address.toString(), describeVolumeService(response), null)));
  }

  /** Throws if the service failed to look up the volume of VOLUME_PROBE. */
  private static String describeVolumeService(VolumeResponse response) {
    if (response instanceof VolumeResponse.Failed(VolumeException.Kind kind, String message)
        && kind != VolumeException.Kind.NOT_FOUND) {
      throw new VolumeException(kind, message);
    }
    return "available";
  }

  private void addObjectStoreProbe(Settings settings, URI endpoint) {
    var store =
        new S3ObjectStore(
            settings
                .withValue(ObjectStoreSettings.ENDPOINTS, endpoint.toString())
                .withValue(ObjectStoreSettings.TIMEOUT_MS, String.valueOf(TIMEOUT_MS)),
            "probe",
            1);
    stores.add(store);
    String name = "Bucket " + settings.getValue(ObjectStoreSettings.BUCKET);
    storeProbes.add(
        createProbe(
            name,
            endpoint,
            Kind.OBJECT_STORE_UNAVAILABLE,
            OBJECT_STORE_INTERVAL,
            () -> {
              return timeListing(store)
                  // A healthy store fails or delays single requests, and the first one connects.
                  .exceptionally(_ -> Long.MAX_VALUE)
                  .thenCompose(
                      firstMs ->
                          firstMs > Finding.SLOW_OBJECT_REQUEST_MS
                              ? timeListing(store)
                              : CompletableFuture.completedFuture(firstMs))
                  .thenApply(
                      durationMs -> {
                        if (durationMs > Finding.SLOW_OBJECT_REQUEST_MS) {
                          slowStores.put(
                              endpoint,
                              Finding.of(
                                  Finding.Kind.SLOW_OBJECT_STORE,
                                  "The object store at %s is slow: an empty listing took %d ms."
                                      .formatted(endpoint, durationMs)));
                        } else {
                          slowStores.remove(endpoint);
                        }
                        return new ServiceStatus(name, endpoint.toString(), "available", null);
                      });
            }));
  }

  private static CompletableFuture<Long> timeListing(ObjectStore store) {
    long startNs = System.nanoTime();
    return store
        .listObjects(PROBE_PREFIX, null)
        .thenApply(_ -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
  }

  private static CachedProbe<ServiceStatus> createProbe(
      String name,
      Object address,
      Kind failureKind,
      Duration interval,
      Supplier<CompletableFuture<ServiceStatus>> requestState) {
    return new CachedProbe<>(
        interval,
        () ->
            requestState
                .get()
                .exceptionally(error -> describeFailure(name, address, failureKind, error)));
  }

  private static ServiceStatus describeFailure(
      String name, Object address, Kind kind, Throwable error) {
    String cause =
        "%s at %s is unavailable: %s".formatted(name, address, TextFormats.formatCause(error));
    return new ServiceStatus(name, address.toString(), "unavailable", Problem.of(kind, cause));
  }
}
