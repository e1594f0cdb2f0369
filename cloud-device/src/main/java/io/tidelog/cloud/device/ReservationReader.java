package io.tidelog.cloud.device;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.ReservationReport;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Reads a device's registrations with passthrough commands, since IOC_PR_READ_KEYS is too new. */
final class ReservationReader {
  private static final int RESPONSE_SIZE_BYTES = 8192;

  private static final long NVME_IOCTL_ID = 0x4E40;
  private static final long NVME_IOCTL_IO_CMD = 0xC0484E43L;
  private static final byte NVME_RESERVATION_REPORT = 0x0e;
  private static final int NVME_STATUS_MASK = 0x7ff;
  private static final int NVME_HOST_ID_INCONSISTENT = 0x18;

  private static final long SG_IO = 0x2285;
  private static final int SG_DXFER_FROM_DEV = -3;
  private static final int SG_TIMEOUT_MS = 30_000;
  private static final byte SCSI_PERSISTENT_RESERVE_IN = 0x5e;
  private static final byte SCSI_READ_KEYS = 0;
  private static final byte SCSI_READ_RESERVATION = 1;

  /** Each pending unit attention, such as that of a preempt, fails one command. */
  private static final int SCSI_ATTEMPT_COUNT = 5;

  private ReservationReader() {}

  static ReservationReport readReport(DeviceFile device) {
    try (Arena arena = Arena.ofConfined()) {
      int namespaceId = (int) device.callIoctl(NVME_IOCTL_ID, MemorySegment.NULL).value();
      return namespaceId > 0
          ? readNvmeReport(device, arena, namespaceId, true)
          : readScsiReport(device, arena);
    }
  }

  /** The extended format is that of 128-bit host identifiers. */
  private static ReservationReport readNvmeReport(
      DeviceFile device, Arena arena, int namespaceId, boolean extended) {
    MemorySegment response = arena.allocate(RESPONSE_SIZE_BYTES, BlockVolume.BLOCK_SIZE_BYTES);
    MemorySegment command = arena.allocate(72, Long.BYTES); // struct nvme_passthru_cmd
    command.set(JAVA_BYTE, 0, NVME_RESERVATION_REPORT); // opcode
    command.set(JAVA_INT, 4, namespaceId); // nsid
    command.set(ADDRESS, 24, response); // addr
    command.set(JAVA_INT, 36, RESPONSE_SIZE_BYTES); // data_len
    command.set(JAVA_INT, 40, RESPONSE_SIZE_BYTES / Integer.BYTES - 1); // cdw10
    command.set(JAVA_INT, 44, extended ? 1 : 0); // cdw11
    long status =
        device.checkResult("Reservation Report", device.callIoctl(NVME_IOCTL_IO_CMD, command));
    if (extended && (status & NVME_STATUS_MASK) == NVME_HOST_ID_INCONSISTENT) {
      return readNvmeReport(device, arena, namespaceId, false);
    }
    if (status != 0) {
      throw device.createError(
          Kind.UNAVAILABLE, "Reservation Report", "status=0x" + Long.toHexString(status));
    }
    return parseNvmeReport(response.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN), extended);
  }

  /** The header has the size of an entry. Bit 0 of an entry's third byte marks the holder. */
  private static ReservationReport parseNvmeReport(ByteBuffer response, boolean extended) {
    int entrySizeBytes = extended ? 64 : 24;
    int registrantCount =
        Math.min(
            Short.toUnsignedInt(response.getShort(5)), RESPONSE_SIZE_BYTES / entrySizeBytes - 1);
    List<Long> keys = new ArrayList<>();
    long holderKey = ReservationReport.NO_HOLDER;
    for (int index = 1; index <= registrantCount; index++) {
      keys.add(response.getLong(index * entrySizeBytes + (extended ? 8 : 16)));
      if ((response.get(index * entrySizeBytes + 2) & 1) != 0) {
        holderKey = keys.getLast();
      }
    }
    return new ReservationReport(keys, holderKey);
  }

  private static ReservationReport readScsiReport(DeviceFile device, Arena arena) {
    List<Long> keys = readScsiWords(device, arena, SCSI_READ_KEYS);
    List<Long> reservation = readScsiWords(device, arena, SCSI_READ_RESERVATION);
    return new ReservationReport(
        keys, reservation.isEmpty() ? ReservationReport.NO_HOLDER : reservation.getFirst());
  }

  /** Returns the big-endian 64-bit words after the response's generation and length. */
  private static List<Long> readScsiWords(DeviceFile device, Arena arena, byte serviceAction) {
    MemorySegment response = arena.allocate(RESPONSE_SIZE_BYTES, BlockVolume.BLOCK_SIZE_BYTES);
    MemorySegment command = arena.allocate(10);
    command
        .asByteBuffer()
        .put(SCSI_PERSISTENT_RESERVE_IN)
        .put(serviceAction)
        .putShort(7, (short) RESPONSE_SIZE_BYTES);
    MemorySegment header = arena.allocate(88, Long.BYTES); // struct sg_io_hdr
    header.set(JAVA_INT, 0, 'S'); // interface_id
    header.set(JAVA_INT, 4, SG_DXFER_FROM_DEV); // dxfer_direction
    header.set(JAVA_BYTE, 8, (byte) command.byteSize()); // cmd_len
    header.set(JAVA_INT, 12, RESPONSE_SIZE_BYTES); // dxfer_len
    header.set(ADDRESS, 16, response); // dxferp
    header.set(ADDRESS, 24, command); // cmdp
    header.set(JAVA_INT, 40, SG_TIMEOUT_MS); // timeout
    for (int attempt = 0; attempt < SCSI_ATTEMPT_COUNT; attempt++) {
      device.checkResult("PERSISTENT RESERVE IN", device.callIoctl(SG_IO, header));
      if ((header.get(JAVA_INT, 80) & 1) == 0) { // info has SG_INFO_OK
        ByteBuffer words = response.asByteBuffer();
        int wordCount = Math.min(words.getInt(4), RESPONSE_SIZE_BYTES - Long.BYTES) / Long.BYTES;
        return IntStream.rangeClosed(1, wordCount)
            .mapToObj(index -> words.getLong(index * Long.BYTES))
            .toList();
      }
    }
    throw device.createError(
        Kind.UNAVAILABLE,
        "PERSISTENT RESERVE IN",
        "status=0x%x, host_status=0x%x"
            .formatted(header.get(JAVA_BYTE, 64), header.get(JAVA_SHORT, 68)));
  }
}
