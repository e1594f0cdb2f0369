package io.tidelog.cli.command;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.config.OptionChecks;
import io.tidelog.cli.health.HealthSampler;
import io.tidelog.cloud.service.RemoteVolumeManager;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.Address;
import io.tidelog.common.VolumeServiceList;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.OperatorCommand;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Tells the controllers that a volume service's disk will not return. */
@Command(
    name = "declare-lost",
    description = {
      "Declares the disk of a stopped volume service permanently lost, so that no recovery of a replicated WAL waits for it.",
      "Without --confirm it only lists the affected WALs."
    },
    footer = "%nStarting the service with an empty disk has the same effect.")
public final class DeclareLostCommand implements Runnable {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);

  @Parameters(
      paramLabel = "SERVICE_INDEX",
      description =
          "The service's index in `tidelog volumes list`. Its volumes' ids start with vol-INDEX-.")
  private int serviceIndex;

  @Option(names = "--confirm", description = "Declares the loss. This cannot be undone.")
  private boolean confirmed;

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    Settings settings = target.loadRunningClusterSettings();
    try (var admin = new ClusterAdmin(settings)) {
      List<VolumeServiceList.Member> members =
          VolumeServiceList.readEntry(admin.fetchView().entries())
              .applySettings(VolumeSettings.listServices(settings))
              .members();
      if (members.isEmpty()) {
        throw new ConfigurationException(
            "declare-lost needs volume.backend=service and volume.service.addresses.");
      }
      OptionChecks.checkRange("SERVICE_INDEX", serviceIndex, 0, members.size() - 1);
      requireUnavailable(settings, members.get(serviceIndex).address());
      ClusterStatus cluster = admin.describeCluster();
      Set<String> volumeIds =
          cluster.volumes().stream()
              .flatMap(volume -> Stream.ofNullable(volume.volumeId()))
              .filter(volumeId -> RemoteVolumeManager.isOnNode(volumeId, serviceIndex))
              .collect(Collectors.toCollection(TreeSet::new));
      cluster.wals().stream()
          .map(ClusterStatus.WalStatus::wal)
          .filter(wal -> !Collections.disjoint(wal.getVolumeIds(), volumeIds))
          .forEach(wal -> printConsequence(wal, volumeIds));
      if (confirmed) {
        admin.submitCommand(new OperatorCommand.DeclareVolumesLost(volumeIds));
        System.out.printf(
            "Declared %d volumes of volume service %d lost. Start it again only with an empty disk.%n",
            volumeIds.size(), serviceIndex);
      } else {
        System.out.printf(
            "Nothing was changed. Add --confirm to declare %d volumes lost.%n", volumeIds.size());
      }
    }
  }

  private void requireUnavailable(Settings settings, Address address) {
    try (var sampler = new HealthSampler(settings, LEADER_TIMEOUT)) {
      if (sampler.takeSample().services().stream()
          .anyMatch(
              service ->
                  service.address().equals(address.toString()) && service.problem() == null)) {
        throw new OperationException(
            "Volume service %d at %s answers. Stop it first, if its disk has failed."
                .formatted(serviceIndex, address));
      }
    }
  }

  private static void printConsequence(Wal wal, Set<String> lostIds) {
    List<String> remainingIds =
        wal.getVolumeIds().stream()
            .filter(id -> !lostIds.contains(id) && !wal.getLostVolumeIds().contains(id))
            .toList();
    System.out.println(
        remainingIds.isEmpty()
            ? "WAL %d has no other replica. Unless its broker uploads it, it needs `tidelog abandon-wal %1$d`."
                .formatted(wal.walEpoch())
            : "WAL %d keeps %s.".formatted(wal.walEpoch(), String.join(" and ", remainingIds)));
  }
}
