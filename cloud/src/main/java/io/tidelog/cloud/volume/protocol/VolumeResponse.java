package io.tidelog.cloud.volume.protocol;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.ReservationReport;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeManager;
import java.util.List;

/** The outcome of a {@link VolumeRequest}. */
public sealed interface VolumeResponse {
  record Completed() implements VolumeResponse {}

  record Failed(VolumeException.Kind kind, String message) implements VolumeResponse {}

  record Created(String volumeId) implements VolumeResponse {}

  record Listed(List<VolumeManager.VolumeDescription> volumes) implements VolumeResponse {}

  record Opened(long handleId) implements VolumeResponse {}

  record DataRead(ByteBuf data) implements VolumeResponse {}

  record Reported(ReservationReport report) implements VolumeResponse {}

  /** Releases the data of a read that will not be delivered. */
  default void releaseData() {
    if (this instanceof DataRead read) {
      read.data().release();
    }
  }
}
