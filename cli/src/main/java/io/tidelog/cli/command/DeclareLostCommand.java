package io.tidelog.cli.command;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.QuorumClient;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.cli.config.OptionChecks;
import io.tidelog.cloud.service.RemoteVolumeManager;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.VolumeServicesStatus;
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
  /** Exceeds the time in which the leader gives up on a service that hangs. */
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(30);

  @Parameters(
      paramLabel = "SERVICE_INDEX",
      description =
          "The service's index in `tidelog volumes list`. Its volumes' ids start with vol-INDEX-.")
  private int serviceIndex;

  @Option(names = "--confirm", description = "Declares the loss.")
  private boolean confirmed;

  @Option(
      names = "--force",
      description = "Declares it although a WAL then has too few replicas for its recovery.")
  private boolean forced;

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    Settings settings = target.loadRunningClusterSettings();
    try (var quorum = new QuorumClient(settings)) {
      if (confirmed) {
        // A leader that is starting may serve in a moment.
        requireWritableMirror(
            quorum.describeMembers().stream()
                .filter(member -> member.status() != null && !member.status().mirror().starting())
                .toList(),
            "Nothing was changed.");
      }
      try {
        declareLoss(settings);
      } catch (OperationException e) {
        requireWritableMirror(
            quorum.describeMembers(),
            confirmed
                ? "The declaration may still take effect once it can."
                : "Nothing was changed.");
        throw e;
      }
    }
  }

  private void declareLoss(Settings settings) {
    try (var admin = new ClusterAdmin(settings)) {
      ClusterStatus cluster = admin.describeCluster();
      VolumeServicesStatus services = cluster.volumeServices();
      if (services == null) {
        throw new ConfigurationException("declare-lost needs volume.backend=service.");
      }
      OptionChecks.checkRange("SERVICE_INDEX", serviceIndex, 0, services.services().size() - 1);
      System.out.printf(
          "Volume service %d at %s %s the controller leader.%n",
          serviceIndex,
          services.list().members().get(serviceIndex).address(),
          services.services().get(serviceIndex).available() ? "answers" : "does not answer");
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
        admin.submitCommand(
            new OperatorCommand.DeclareVolumesLost(volumeIds, forced),
            CHECK_TIMEOUT,
            () -> {},
            System.err::println);
        System.out.printf(
            "Declared %d volumes of volume service %d lost. If its disk is intact after all, start it: recoveries that need it read it.%n",
            volumeIds.size(), serviceIndex);
      } else {
        System.out.printf(
            "Nothing was changed. Add --confirm to declare %d volumes lost.%n", volumeIds.size());
      }
    }
  }

  /** A declaration would wait in the leader's log until enough of the mirror's volumes return. */
  static void requireWritableMirror(List<QuorumClient.Member> members, String outcome) {
    for (QuorumClient.Member member : members) {
      if (member.status() != null && !member.status().mirror().problem().isEmpty()) {
        throw new OperationException(
            "The controller leader cannot store a decision. %s A lost volume service can start with an empty disk instead. Cause: %s"
                .formatted(outcome, TextFormats.formatCause(member.status().mirror().problem())));
      }
    }
  }

  private static void printConsequence(Wal wal, Set<String> lostIds) {
    List<String> remainingIds =
        wal.getVolumeIds().stream()
            .filter(id -> !lostIds.contains(id) && !wal.getLostVolumeIds().contains(id))
            .toList();
    System.out.println(
        remainingIds.size() < wal.getReadQuorum()
            ? "WAL %d keeps too few replicas for a recovery. Unless its broker uploads it, it needs `tidelog abandon-wal %1$d`."
                .formatted(wal.walEpoch())
            : "WAL %d keeps %s, unless their disks were emptied, which the leader checks."
                .formatted(wal.walEpoch(), String.join(" and ", remainingIds)));
  }
}
