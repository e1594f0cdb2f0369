package io.tidelog.cloud.ec2;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidelog.cloud.device.MemoryDevice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/**
 * The volume actions of the EC2 Query API, on loopback. A creation, attachment, detachment or
 * deletion is in progress until DescribeVolumes has shown that once, and a listing has one volume
 * per page. journal/decisions/volume-back-ends.md has the source of each error code.
 */
final class MockEc2 implements AutoCloseable {
  /** A volume, with the parameters of its CreateVolume request. */
  record MockVolume(
      Map<String, String> parameters,
      AtomicReference<String> state,
      Map<String, String> stateByInstanceId,
      Map<String, String> deviceByInstanceId) {}

  private static final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ApiException(String code) {
      super(code);
    }
  }

  final Map<String, String> zoneByInstanceId = new ConcurrentHashMap<>();
  final Map<String, MemoryDevice> devicesBySerial = new ConcurrentHashMap<>();
  final Map<String, MockVolume> volumes = new ConcurrentSkipListMap<>();

  /** The number of further requests that fail with RequestLimitExceeded. */
  final AtomicInteger throttledRequestCount = new AtomicInteger();

  /** The number of further listings that are empty. */
  final AtomicInteger staleListingCount = new AtomicInteger();

  /** The final states of the next creations, if not "available": "error" or "deleting". */
  final Queue<String> creationFailures = new ConcurrentLinkedQueue<>();

  final Set<String> terminatedInstanceIds = ConcurrentHashMap.newKeySet();

  volatile int maxAttachmentCount = 27;
  volatile boolean detachmentsHang;

  private final Set<String> usedClientTokens = new HashSet<>();
  private final HttpServer server;

  MockEc2() {
    try {
      server =
          HttpServer.create(
              new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
              0,
              "/",
              this::handleRequest);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.start();
  }

  String getEndpoint() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    Map<String, String> parameters =
        Arrays.stream(new String(exchange.getRequestBody().readAllBytes(), UTF_8).split("&", -1))
            .map(pair -> pair.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> URLDecoder.decode(pair[1], UTF_8)));
    int status = 200;
    String body;
    try {
      requireCondition(
          exchange.getRequestHeaders().getFirst("Authorization").contains("Credential=test/"),
          "AuthFailure");
      body = toXml(parameters.get("Action") + "Response", executeAction(parameters));
    } catch (ApiException e) {
      status = e.getMessage().equals("RequestLimitExceeded") ? 503 : 400;
      body =
          toXml(
              "Response",
              toXml(
                  "Errors",
                  toXml(
                      "Error",
                      toXml("Code", e.getMessage()),
                      toXml("Message", "Refused by the mock"))));
    }
    try (exchange) {
      exchange.getResponseHeaders().set("Connection", "close");
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  private String executeAction(Map<String, String> parameters) {
    requireCondition(throttledRequestCount.getAndDecrement() <= 0, "RequestLimitExceeded");
    return switch (parameters.get("Action")) {
      case "CreateVolume" -> createVolume(parameters);
      case "AttachVolume" ->
          attachVolume(
              getVolume(parameters), parameters.get("InstanceId"), parameters.get("Device"));
      case "DetachVolume" ->
          detachVolume(
              getVolume(parameters),
              parameters.get("InstanceId"),
              Boolean.parseBoolean(parameters.get("Force")));
      case "DeleteVolume" -> {
        requireCondition(getVolume(parameters).stateByInstanceId().isEmpty(), "VolumeInUse");
        requireCondition(!getVolume(parameters).state().get().equals("creating"), "IncorrectState");
        getVolume(parameters).state().set("deleting");
        yield toXml("return", "true");
      }
      case "DescribeVolumes" -> describeVolumes(parameters);
      case "DescribeInstances" -> describeInstance(parameters.get("InstanceId.1"));
      default -> throw new ApiException("InvalidAction");
    };
  }

  private String createVolume(Map<String, String> parameters) {
    requireCondition(parameters.get("ClientToken").length() <= 64, "InvalidParameterValue");
    int sizeGib = Integer.parseInt(parameters.get("Size"));
    requireCondition(sizeGib >= 4, "InvalidParameterValue");
    requireCondition(
        parameters.get("VolumeType").equals("io2")
            && Integer.parseInt(parameters.get("Iops")) <= 1000 * sizeGib,
        "InvalidParameterCombination");
    String volumeId = "vol-%017x".formatted(parameters.get("ClientToken").hashCode());
    requireCondition(
        usedClientTokens.add(parameters.get("ClientToken")) || volumes.containsKey(volumeId),
        "IdempotentParameterMismatch");
    MockVolume volume =
        volumes.computeIfAbsent(
            volumeId,
            _ ->
                new MockVolume(
                    parameters,
                    new AtomicReference<>("creating"),
                    new ConcurrentSkipListMap<>(),
                    new ConcurrentHashMap<>()));
    requireCondition(volume.parameters().equals(parameters), "IdempotentParameterMismatch");
    devicesBySerial.computeIfAbsent(
        volumeId.replace("-", ""),
        _ ->
            new MemoryDevice(
                32 << 20,
                id ->
                    !volume.stateByInstanceId().getOrDefault(id, "attaching").equals("attaching")));
    return toXml("volumeId", volumeId) + toXml("status", volume.state().get());
  }

  private String attachVolume(MockVolume volume, String instanceId, String device) {
    requireCondition(
        getZone(instanceId).equals(volume.parameters().get("AvailabilityZone")),
        "InvalidVolume.ZoneMismatch");
    requireCondition(!terminatedInstanceIds.contains(instanceId), "IncorrectInstanceState");
    requireCondition(volume.state().get().equals("available"), "IncorrectState");
    requireCondition(device.matches("/dev/(sd[b-z]|xvd[b-c][a-z])"), "InvalidParameterValue");
    requireCondition(
        !volume.stateByInstanceId().containsKey(instanceId)
            && (volume.stateByInstanceId().isEmpty()
                || Boolean.parseBoolean(volume.parameters().get("MultiAttachEnabled"))),
        "VolumeInUse");
    requireCondition(getDevices(instanceId).size() < maxAttachmentCount, "AttachmentLimitExceeded");
    requireCondition(!getDevices(instanceId).containsValue(device), "InvalidParameterValue");
    volume.deviceByInstanceId().put(instanceId, device);
    volume.stateByInstanceId().put(instanceId, "attaching");
    return toXml("status", "attaching");
  }

  private String detachVolume(MockVolume volume, String instanceId, boolean forced) {
    requireCondition(zoneByInstanceId.containsKey(instanceId), "InvalidInstanceID.NotFound");
    requireCondition(!volume.stateByInstanceId().isEmpty(), "IncorrectState");
    requireCondition(
        volume.stateByInstanceId().containsKey(instanceId), "InvalidAttachment.NotFound");
    volume.stateByInstanceId().put(instanceId, detachmentsHang && !forced ? "busy" : "detaching");
    return toXml("status", "detaching");
  }

  private String describeVolumes(Map<String, String> parameters) {
    if (parameters.containsKey("VolumeId.1")) {
      requireCondition(!parameters.containsKey("MaxResults"), "InvalidParameterCombination");
      requireCondition(volumes.containsKey(parameters.get("VolumeId.1")), "InvalidVolume.NotFound");
      return toXml("volumeSet", describeVolume(parameters.get("VolumeId.1")));
    }
    String filterName = parameters.get("Filter.1.Name");
    String filterValue = parameters.get("Filter.1.Value.1");
    return volumes.keySet().stream()
        .filter(id -> id.compareTo(parameters.getOrDefault("NextToken", "")) > 0)
        .filter(
            id ->
                filterName.equals("tag-key")
                    ? filterValue.equals(getTag(id, "Key"))
                    : filterName.equals("tag:" + getTag(id, "Key"))
                        && filterValue.equals(getTag(id, "Value")))
        .findFirst()
        .filter(_ -> staleListingCount.getAndDecrement() <= 0)
        .map(id -> toXml("volumeSet", describeVolume(id)) + toXml("nextToken", id))
        .orElse(toXml("volumeSet"));
  }

  private String describeVolume(String volumeId) {
    Map<String, String> states = volumes.get(volumeId).stateByInstanceId();
    AtomicReference<String> volumeState = volumes.get(volumeId).state();
    String item =
        toXml(
            "item",
            toXml("volumeId", volumeId),
            toXml("size", volumes.get(volumeId).parameters().get("Size")),
            toXml("status", states.isEmpty() ? volumeState.get() : "in-use"),
            toXml(
                "attachmentSet",
                toItems(states, (id, state) -> toXml("instanceId", id) + toXml("status", state))),
            toXml(
                "tagSet",
                toXml(
                    "item",
                    toXml("key", getTag(volumeId, "Key")),
                    toXml("value", getTag(volumeId, "Value")))));
    states.values().removeIf("detaching"::equals);
    states.replaceAll((_, state) -> state.equals("attaching") ? "attached" : state);
    if (volumeState.get().equals("creating")) {
      volumeState.set(Objects.requireNonNullElse(creationFailures.poll(), "available"));
    } else if (volumeState.get().equals("deleting")) {
      volumes.remove(volumeId);
    }
    return item;
  }

  private String describeInstance(String instanceId) {
    String instance =
        toXml(
            "item",
            toXml("instanceId", instanceId),
            toXml("placement", toXml("availabilityZone", getZone(instanceId))),
            toXml(
                "blockDeviceMapping",
                toItems(
                    getDevices(instanceId),
                    (id, device) ->
                        toXml("deviceName", device) + toXml("ebs", toXml("volumeId", id)))));
    return toXml("reservationSet", toXml("item", toXml("instancesSet", instance)));
  }

  private Map<String, String> getDevices(String instanceId) {
    return volumes.keySet().stream()
        .filter(id -> volumes.get(id).stateByInstanceId().containsKey(instanceId))
        .collect(
            Collectors.toMap(id -> id, id -> volumes.get(id).deviceByInstanceId().get(instanceId)));
  }

  private String getTag(String volumeId, String field) {
    return volumes.get(volumeId).parameters().get("TagSpecification.1.Tag.1." + field);
  }

  private String getZone(String instanceId) {
    requireCondition(zoneByInstanceId.containsKey(instanceId), "InvalidInstanceID.NotFound");
    return zoneByInstanceId.get(instanceId);
  }

  private MockVolume getVolume(Map<String, String> parameters) {
    requireCondition(volumes.containsKey(parameters.get("VolumeId")), "InvalidVolume.NotFound");
    return volumes.get(parameters.get("VolumeId"));
  }

  private static String toItems(
      Map<String, String> entries, BiFunction<String, String, String> formatItem) {
    return entries.entrySet().stream()
        .map(entry -> toXml("item", formatItem.apply(entry.getKey(), entry.getValue())))
        .collect(Collectors.joining());
  }

  private static String toXml(String name, String... children) {
    return "<" + name + ">" + String.join("", children) + "</" + name + ">";
  }

  private static void requireCondition(boolean condition, String errorCode) {
    if (!condition) {
      throw new ApiException(errorCode);
    }
  }
}
