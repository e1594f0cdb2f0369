package io.tidelog.cloud.ec2;

import static io.tidelog.cloud.ec2.Ec2Errors.callApi;
import static io.tidelog.cloud.ec2.Ec2Errors.sendRequest;

import io.tidelog.cloud.blocking.BlockingExecutor;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumePlacement;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import software.amazon.awssdk.services.ec2.Ec2Client;
import software.amazon.awssdk.services.ec2.model.CreateVolumeRequest;
import software.amazon.awssdk.services.ec2.model.CreateVolumeResponse;
import software.amazon.awssdk.services.ec2.model.DescribeVolumesRequest;
import software.amazon.awssdk.services.ec2.model.Filter;
import software.amazon.awssdk.services.ec2.model.Instance;
import software.amazon.awssdk.services.ec2.model.InstanceBlockDeviceMapping;
import software.amazon.awssdk.services.ec2.model.ResourceType;
import software.amazon.awssdk.services.ec2.model.Tag;
import software.amazon.awssdk.services.ec2.model.TagSpecification;
import software.amazon.awssdk.services.ec2.model.Volume;
import software.amazon.awssdk.services.ec2.model.VolumeAttachment;
import software.amazon.awssdk.services.ec2.model.VolumeAttachmentState;
import software.amazon.awssdk.services.ec2.model.VolumeState;
import software.amazon.awssdk.services.ec2.model.VolumeType;

/**
 * The EC2 volume API. A request only starts a change, so each call then waits until DescribeVolumes
 * shows its result. Only volumes with the tag {@value #TOKEN_TAG} are listed.
 */
final class Ec2Manager implements VolumeManager {
  static final String TOKEN_TAG = "tidelog:client-token";

  private static final long GIB = 1L << 30;
  private static final int MIN_SIZE_GIB = 4;
  private static final int MAX_IOPS_PER_GIB = 1_000;
  private static final int MAX_CREATE_ATTEMPT_COUNT = 16;
  private static final int PAGE_SIZE = 500;
  private static final int LETTER_COUNT = 26;

  /** The names from /dev/xvdba to /dev/xvdcz. An NVMe device appears under another name anyway. */
  private static final int DEVICE_NAME_COUNT = 2 * LETTER_COUNT;

  private final Ec2Client client;
  private final String localHostId;
  private final int iops;
  private final VolumePoller poller;
  private final BlockingExecutor executor;

  /** Rotates the names, since DescribeInstances does not yet show a concurrent attachment. */
  private final AtomicInteger nextNameIndex = new AtomicInteger();

  /**
   * Takes over {@code client}, after one call that verifies the credentials and the instance id.
   */
  Ec2Manager(Ec2Client client, String localHostId, int iops, long pollIntervalMs) {
    this.client = client;
    this.localHostId = localHostId;
    this.iops = iops;
    var _ = describeInstance(localHostId);
    poller = new VolumePoller(this::describeVolumes, pollIntervalMs);
    executor = new BlockingExecutor("The EC2 manager", client::close);
  }

  @Override
  public CompletableFuture<String> createVolume(String clientToken, long capacityBytes) {
    return createVolume(clientToken, capacityBytes, new VolumePlacement(localHostId));
  }

  @Override
  public CompletableFuture<String> createVolume(
      String clientToken, long capacityBytes, VolumePlacement placement) {
    // A repeated call finds the volume by its tag, even if the instance has been terminated since.
    return executor
        .submitCall(
            () ->
                describeVolumes("tag:" + TOKEN_TAG, clientToken).stream()
                    .filter(volume -> volume.state() != VolumeState.ERROR)
                    .map(Volume::volumeId)
                    .min(Comparator.naturalOrder())
                    .orElseGet(
                        () ->
                            sendCreateVolume(
                                clientToken, capacityBytes, getZone(placement.hostId()))))
        .thenCompose(
            volumeId ->
                poller
                    .waitUntil(
                        volumeId,
                        "created",
                        volume ->
                            volume
                                .filter(
                                    found ->
                                        found.state() == VolumeState.AVAILABLE
                                            || found.state() == VolumeState.IN_USE)
                                .isPresent())
                    .thenApply(_ -> volumeId));
  }

  @Override
  public CompletableFuture<Void> attachVolume(String volumeId, String hostId) {
    return executor
        .submitTask(
            () -> {
              List<InstanceBlockDeviceMapping> mappings =
                  describeInstance(hostId).blockDeviceMappings();
              if (mappings.stream()
                  .noneMatch(mapping -> volumeId.equals(mapping.ebs().volumeId()))) {
                String deviceName = chooseDeviceName(mappings);
                sendRequest(
                    () ->
                        client.attachVolume(
                            request ->
                                request.volumeId(volumeId).instanceId(hostId).device(deviceName)),
                    "VolumeInUse");
              }
            })
        .thenCompose(
            _ ->
                poller.waitUntil(
                    volumeId,
                    "attached to " + hostId,
                    volume ->
                        volume
                            .filter(found -> listAttachedHosts(found).contains(hostId))
                            .isPresent()));
  }

  @Override
  public CompletableFuture<Void> detachVolume(String volumeId, String hostId) {
    return removeAttachment(volumeId, hostId, false);
  }

  @Override
  public CompletableFuture<Void> forceDetachVolume(String volumeId, String hostId) {
    return removeAttachment(volumeId, hostId, true);
  }

  @Override
  public CompletableFuture<Void> deleteVolume(String volumeId) {
    return executor.submitTask(
        () ->
            sendRequest(
                () -> client.deleteVolume(request -> request.volumeId(volumeId)),
                Ec2Errors.VOLUME_NOT_FOUND));
  }

  @Override
  public CompletableFuture<List<VolumeDescription>> listVolumes() {
    return executor.submitCall(
        () -> describeVolumes().stream().map(Ec2Manager::toDescription).toList());
  }

  @Override
  public CompletableFuture<Boolean> hasVolume(String volumeId) {
    return executor.submitCall(
        () ->
            sendRequest(
                    () -> client.describeVolumes(request -> request.volumeIds(volumeId)),
                    Ec2Errors.VOLUME_NOT_FOUND)
                .filter(
                    response -> response.volumes().stream().anyMatch(volume -> !isDeleted(volume)))
                .isPresent());
  }

  @Override
  public boolean isZonal() {
    return true;
  }

  @Override
  public void close() {
    poller.close();
    executor.close();
  }

  /**
   * EC2 refuses a token for hours once its volume has failed or has been deleted, so each failure
   * continues with the next of a fixed sequence of tokens. Every controller finds the same one.
   */
  private String sendCreateVolume(String clientToken, long capacityBytes, String zone) {
    int sizeGib =
        Math.max(
            Math.toIntExact(Math.ceilDiv(capacityBytes, GIB)),
            Math.ceilDiv(iops, MAX_IOPS_PER_GIB));
    var tags =
        TagSpecification.builder()
            .resourceType(ResourceType.VOLUME)
            .tags(Tag.builder().key(TOKEN_TAG).value(clientToken).build())
            .build();
    var request =
        CreateVolumeRequest.builder()
            .availabilityZone(zone)
            .volumeType(VolumeType.IO2)
            .size(Math.max(sizeGib, MIN_SIZE_GIB))
            .iops(iops)
            .multiAttachEnabled(true)
            .encrypted(true)
            .tagSpecifications(tags);
    for (int attempt = 0; attempt < MAX_CREATE_ATTEMPT_COUNT; attempt++) {
      request.clientToken(clientToken + "." + attempt);
      Optional<CreateVolumeResponse> response =
          sendRequest(() -> client.createVolume(request.build()), "IdempotentParameterMismatch");
      if (response.isPresent() && response.get().state() != VolumeState.ERROR) {
        return response.get().volumeId();
      }
    }
    throw new VolumeException(
        Kind.REJECTED,
        "%d volumes with clientToken=%s have failed in zone=%s. Check the access to the default KMS key of EBS"
            .formatted(MAX_CREATE_ATTEMPT_COUNT, clientToken, zone));
  }

  /** The controller also creates the volume of a host that is gone, in order to delete it. */
  private String getZone(String hostId) {
    try {
      return describeInstance(hostId).placement().availabilityZone();
    } catch (VolumeException e) {
      if (e.getKind() != Kind.REJECTED) {
        throw e;
      }
      return describeInstance(localHostId).placement().availabilityZone();
    }
  }

  private CompletableFuture<Void> removeAttachment(String volumeId, String hostId, boolean forced) {
    Predicate<VolumeAttachment> remains =
        attachment ->
            hostId.equals(attachment.instanceId())
                && attachment.state() != VolumeAttachmentState.DETACHED;
    return executor
        .submitTask(
            () ->
                sendRequest(
                    () ->
                        client.detachVolume(
                            request -> request.volumeId(volumeId).instanceId(hostId).force(forced)),
                    "InvalidAttachment.NotFound",
                    Ec2Errors.INSTANCE_NOT_FOUND,
                    "IncorrectState"))
        .thenCompose(
            _ ->
                poller.waitUntil(
                    volumeId,
                    "detached from " + hostId,
                    volume ->
                        volume.stream()
                            .flatMap(found -> found.attachments().stream())
                            .noneMatch(remains)));
  }

  private String chooseDeviceName(List<InstanceBlockDeviceMapping> mappings) {
    for (int attempt = 0; attempt < DEVICE_NAME_COUNT; attempt++) {
      int index = Math.floorMod(nextNameIndex.getAndIncrement(), DEVICE_NAME_COUNT);
      String name =
          "/dev/xvd%c%c".formatted('b' + index / LETTER_COUNT, 'a' + index % LETTER_COUNT);
      if (mappings.stream().noneMatch(mapping -> name.equals(mapping.deviceName()))) {
        return name;
      }
    }
    throw new VolumeException(
        Kind.REJECTED, "All " + DEVICE_NAME_COUNT + " device names are in use");
  }

  private Instance describeInstance(String hostId) {
    return callApi(() -> client.describeInstances(request -> request.instanceIds(hostId)))
        .reservations()
        .stream()
        .flatMap(reservation -> reservation.instances().stream())
        .findFirst()
        .orElseThrow(
            () -> new VolumeException(Kind.REJECTED, "The instance " + hostId + " does not exist"));
  }

  private List<Volume> describeVolumes() {
    return describeVolumes("tag-key", TOKEN_TAG);
  }

  private List<Volume> describeVolumes(String filterName, String value) {
    var request =
        DescribeVolumesRequest.builder()
            .filters(Filter.builder().name(filterName).values(value).build())
            .maxResults(PAGE_SIZE)
            .build();
    return callApi(
        () ->
            client.describeVolumesPaginator(request).volumes().stream()
                .filter(volume -> !isDeleted(volume))
                .toList());
  }

  private static boolean isDeleted(Volume volume) {
    return volume.state() == VolumeState.DELETING || volume.state() == VolumeState.DELETED;
  }

  private static VolumeDescription toDescription(Volume volume) {
    String clientToken =
        volume.tags().stream()
            .filter(tag -> tag.key().equals(TOKEN_TAG))
            .map(Tag::value)
            .findFirst()
            .orElse("");
    return new VolumeDescription(
        volume.volumeId(), volume.size() * GIB, listAttachedHosts(volume), clientToken);
  }

  private static List<String> listAttachedHosts(Volume volume) {
    return volume.attachments().stream()
        .filter(attachment -> attachment.state() == VolumeAttachmentState.ATTACHED)
        .map(VolumeAttachment::instanceId)
        .toList();
  }
}
