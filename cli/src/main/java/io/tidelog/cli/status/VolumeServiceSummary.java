package io.tidelog.cli.status;

import io.tidelog.cli.admin.TextFormats;
import io.tidelog.common.VolumeServiceList.Member;
import io.tidelog.metadata.model.VolumeServicesStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One volume service in {@code tidelog status}. Component names are JSON field names.
 *
 * @param state active, draining or removed
 * @param available whether it answers the controller leader
 * @param totalBytes null if the service has not reported its disk; likewise availableBytes
 */
public record VolumeServiceSummary(
    int index,
    String address,
    String zone,
    String state,
    boolean available,
    int walCount,
    @Nullable Long totalBytes,
    @Nullable Long availableBytes) {
  public static List<VolumeServiceSummary> listServices(@Nullable VolumeServicesStatus status) {
    return status == null
        ? List.of()
        : IntStream.range(0, status.services().size())
            .mapToObj(
                index ->
                    of(index, status.list().members().get(index), status.services().get(index)))
            .toList();
  }

  public static String formatTable(List<VolumeServiceSummary> services) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("VOLUME SERVICE", "ADDRESS", "ZONE", "STATE", "WALS", "FREE", "DISK"));
    for (VolumeServiceSummary service : services) {
      rows.add(
          TextFormats.formatRow(
              service.index,
              service.address,
              service.zone.isEmpty() ? null : service.zone,
              service.available || service.state.equals("removed")
                  ? service.state
                  : service.state + ", unavailable",
              service.walCount,
              formatBytes(service.availableBytes),
              formatBytes(service.totalBytes)));
    }
    return TextFormats.formatTable(rows);
  }

  private static VolumeServiceSummary of(
      int index, Member member, VolumeServicesStatus.ServiceStatus status) {
    boolean hasDisk = status.totalBytes() > 0;
    return new VolumeServiceSummary(
        index,
        member.address().toString(),
        member.zone(),
        member.phase().name().toLowerCase(Locale.ROOT),
        status.available(),
        status.walEpochs().size(),
        hasDisk ? status.totalBytes() : null,
        hasDisk ? status.availableBytes() : null);
  }

  private static @Nullable String formatBytes(@Nullable Long sizeBytes) {
    return sizeBytes == null ? null : TextFormats.formatBytes(sizeBytes);
  }
}
