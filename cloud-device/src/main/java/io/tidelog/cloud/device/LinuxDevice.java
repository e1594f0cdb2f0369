package io.tidelog.cloud.device;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidelog.cloud.volume.ReservationReport;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.lang.foreign.Arena;
import java.util.Set;

/** The reservation ioctls of linux/pr.h, on a little-endian 64-bit machine. */
final class LinuxDevice extends DeviceFile implements SharedDevice {
  private static final long IOC_PR_REGISTER = 0x401870C8L;
  private static final long IOC_PR_RESERVE = 0x401070C9L;
  private static final long IOC_PR_PREEMPT = 0x401870CBL;
  private static final long IOC_PR_CLEAR = 0x401070CDL;
  private static final long PR_WRITE_EXCLUSIVE = 1;

  /** PR_STS_RESERVATION_CONFLICT, and the SCSI and NVMe statuses that Linux before 6.2 returns. */
  private static final Set<Long> CONFLICT_STATUSES =
      Set.of(0x18L, 0x118L, 0x110018L, 0x83L, 0x4083L);

  LinuxDevice(String path) {
    super(path);
  }

  /**
   * A report does not say which key is this host's, and not every device supports PR_FL_IGNORE_KEY,
   * so each registered key is tried as the old one.
   */
  @Override
  public void registerKey(long key) {
    for (long oldKey : reportReservation().keys()) {
      try {
        sendCommand("IOC_PR_REGISTER", IOC_PR_REGISTER, oldKey, key, 0);
        return;
      } catch (VolumeException e) {
        if (e.getKind() != Kind.RESERVATION_CONFLICT) {
          throw e;
        }
      }
    }
    sendCommand("IOC_PR_REGISTER", IOC_PR_REGISTER, 0, key, 0);
  }

  @Override
  public void acquireReservation(long key) {
    sendCommand("IOC_PR_RESERVE", IOC_PR_RESERVE, key, PR_WRITE_EXCLUSIVE);
  }

  /** Does not abort the victim's commands, which not every cloud supports. */
  @Override
  public void preemptReservation(long key, long victimKey) {
    sendCommand("IOC_PR_PREEMPT", IOC_PR_PREEMPT, key, victimKey, PR_WRITE_EXCLUSIVE);
  }

  @Override
  public void clearReservation(long key) {
    sendCommand("IOC_PR_CLEAR", IOC_PR_CLEAR, key, 0);
  }

  @Override
  public ReservationReport reportReservation() {
    return ReservationReader.readReport(this);
  }

  /** Each of {@code fields} is a 64-bit key, or a 32-bit field and the zero field after it. */
  private void sendCommand(String name, long request, long... fields) {
    try (Arena arena = Arena.ofConfined()) {
      long status = checkResult(name, callIoctl(request, arena.allocateFrom(JAVA_LONG, fields)));
      if (status != 0) {
        throw createError(
            CONFLICT_STATUSES.contains(status) ? Kind.RESERVATION_CONFLICT : Kind.UNAVAILABLE,
            name,
            "status=0x" + Long.toHexString(status));
      }
    }
  }
}
