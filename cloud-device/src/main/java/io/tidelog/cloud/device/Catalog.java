package io.tidelog.cloud.device;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One session on the catalog device, which has a slot for each entry of volume.device.hosts. A host
 * reads all slots and writes only its own. The exclusive open admits one session per host.
 *
 * <p>A slot has two copies. An update writes both, the older one first, so that any valid copy
 * includes every completed update. Not thread-safe.
 */
final class Catalog {
  private static final int COPY_COUNT = 2;

  /** After the slots, each host has a block that it fills before it first writes its slot. */
  private static final long FLAGS_POSITION = getPosition(DeviceSettings.MAX_HOST_COUNT, 0);

  private static final int FLAG_SIZE_BYTES = BlockVolume.BLOCK_SIZE_BYTES;

  private final SharedDevice device;
  private final List<String> hostIds;
  private final int hostIndex;
  private final List<CatalogSlot> slots = new ArrayList<>();
  private int olderCopyIndex;

  Catalog(SharedDevice device, List<String> hostIds, String hostId) {
    this.device = device;
    this.hostIds = hostIds;
    hostIndex = hostIds.indexOf(hostId);
    readSlots();
  }

  void readSlots() {
    slots.clear();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment flags =
          arena.allocate((long) DeviceSettings.MAX_HOST_COUNT * FLAG_SIZE_BYTES, FLAG_SIZE_BYTES);
      MemorySegment copies =
          arena.allocate((long) COPY_COUNT * CatalogSlot.SIZE_BYTES, BlockVolume.BLOCK_SIZE_BYTES);
      device.readBytes(FLAGS_POSITION, flags);
      for (int slotIndex = 0; slotIndex < DeviceSettings.MAX_HOST_COUNT; slotIndex++) {
        if (flags.get(JAVA_LONG, (long) slotIndex * FLAG_SIZE_BYTES) == 0) {
          slots.add(CatalogSlot.EMPTY);
        } else {
          device.readBytes(getPosition(slotIndex, 0), copies);
          slots.add(decodeNewerCopy(copies, slotIndex));
        }
      }
    }
    for (int slotIndex = 0; slotIndex < hostIds.size(); slotIndex++) {
      String storedId = slots.get(slotIndex).hostId();
      if (!storedId.isEmpty()
          && !isRemoved(slotIndex)
          && !storedId.equals(hostIds.get(slotIndex))) {
        throw new VolumeException(
            Kind.REJECTED,
            "Entry %d of volume.device.hosts is %s, but the catalog has %s there"
                .formatted(slotIndex + 1, hostIds.get(slotIndex), storedId));
      }
    }
  }

  CatalogSlot getOwnSlot() {
    return slots.get(hostIndex);
  }

  /** Returns the allocation in effect for each device that has one, by serial number. */
  Map<String, Allocation> getAllocations() {
    return mergeAllocations(IntStream.range(0, slots.size()));
  }

  Map<String, Allocation> getAllocationsOfOtherHosts() {
    return mergeAllocations(IntStream.range(0, slots.size()).filter(index -> index != hostIndex));
  }

  boolean isOpenOnAnyHost(String serial) {
    return IntStream.range(0, slots.size())
        .anyMatch(index -> !isRemoved(index) && slots.get(index).openSerials().contains(serial));
  }

  /** Replaces this host's statement about a device. */
  void writeAllocation(Allocation allocation) {
    Map<String, Allocation> allocations = new TreeMap<>(getOwnSlot().allocationsBySerial());
    allocations.put(allocation.serial(), allocation);
    writeSlot(allocations, getOwnSlot().openSerials());
  }

  void writeOpenFlag(String serial, boolean open) {
    Set<String> serials = new TreeSet<>(getOwnSlot().openSerials());
    if (open) {
      serials.add(serial);
    } else {
      serials.remove(serial);
    }
    writeSlot(getOwnSlot().allocationsBySerial(), serials);
  }

  private Map<String, Allocation> mergeAllocations(IntStream slotIndexes) {
    return slotIndexes
        .boxed()
        .flatMap(
            index ->
                slots.get(index).allocationsBySerial().values().stream()
                    .map(
                        allocation ->
                            isRemoved(index) ? allocation.withdrawProposal() : allocation))
        .collect(
            Collectors.toMap(
                Allocation::serial,
                allocation -> allocation,
                BinaryOperator.maxBy(Allocation.ORDER),
                TreeMap::new));
  }

  private boolean isRemoved(int slotIndex) {
    return slotIndex < hostIds.size() && hostIds.get(slotIndex).equals(DeviceSettings.REMOVED_HOST);
  }

  private CatalogSlot decodeNewerCopy(MemorySegment copies, int slotIndex) {
    CatalogSlot newer = null;
    for (int copyIndex = 0; copyIndex < COPY_COUNT; copyIndex++) {
      CatalogSlot copy =
          CatalogSlot.decodeSlot(
              copies
                  .asSlice((long) copyIndex * CatalogSlot.SIZE_BYTES, CatalogSlot.SIZE_BYTES)
                  .asByteBuffer());
      if (copy != null && (newer == null || copy.sequenceNumber() > newer.sequenceNumber())) {
        newer = copy;
        if (slotIndex == hostIndex) {
          olderCopyIndex = 1 - copyIndex;
        }
      }
    }
    if (newer == null) {
      throw new VolumeException(
          Kind.UNAVAILABLE,
          "Both copies of the catalog's slotIndex="
              + slotIndex
              + " are being written or are damaged");
    }
    return newer;
  }

  private void writeSlot(Map<String, Allocation> allocations, Set<String> openSerials) {
    var slot =
        new CatalogSlot(
            hostIds.get(hostIndex), getOwnSlot().sequenceNumber() + 1, allocations, openSerials);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment copy = arena.allocate(CatalogSlot.SIZE_BYTES, BlockVolume.BLOCK_SIZE_BYTES);
      slot.encodeSlot(copy.asByteBuffer());
      if (slot.sequenceNumber() == 1) {
        device.writeBytes(
            FLAGS_POSITION + (long) hostIndex * FLAG_SIZE_BYTES,
            arena.allocate(FLAG_SIZE_BYTES, FLAG_SIZE_BYTES).fill((byte) 1));
      }
      device.writeBytes(getPosition(hostIndex, olderCopyIndex), copy);
      device.writeBytes(getPosition(hostIndex, 1 - olderCopyIndex), copy);
    }
    slots.set(hostIndex, slot);
  }

  private static long getPosition(int slotIndex, int copyIndex) {
    return DeviceLabel.SIZE_BYTES
        + ((long) slotIndex * COPY_COUNT + copyIndex) * CatalogSlot.SIZE_BYTES;
  }
}
