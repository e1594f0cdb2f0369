package io.tidelog.tools.faults;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.command.TargetOptions;
import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.cloud.s3.ObjectServiceAdmin;
import io.tidelog.emulator.volume.VolumeServiceAdmin;
import io.tidelog.emulator.volume.model.FaultInjector;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.rpc.RpcException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Groups the commands that inject faults. */
@Command(
    name = "fault",
    description = "Injects a fault into the volume service or the object service.",
    synopsisSubcommandLabel = "SERVICE")
public final class FaultCommand {
  @Command(
      name = "object-service",
      description = "Makes S3 requests fail, until the fault is cleared or the service restarts.")
  void injectObjectFaults(@Mixin FaultOptions options, @Mixin TargetOptions target) {
    Map<ObjectFault, Double> probabilities = options.getProbabilities(ObjectFault.UNAVAILABLE);
    try (var admin = new ObjectServiceAdmin(target.loadRunningClusterSettings())) {
      probabilities.forEach(admin::setFaultProbability);
    }
    FaultOptions.printProbabilities(probabilities);
  }

  @Command(
      name = "volume-service",
      description =
          "Makes volume requests fail, until the fault is cleared or the service restarts.")
  void injectVolumeFaults(
      @Mixin FaultOptions options,
      @Option(
              names = "--scope",
              paramLabel = "ID",
              defaultValue = FaultInjector.ALL_VOLUMES,
              description = "Limits the fault to one volume, or to one host such as broker-2.")
          String scope,
      @Mixin TargetOptions target) {
    Map<VolumeFault, Double> probabilities = options.getProbabilities(VolumeFault.UNAVAILABLE);
    try (var admin = new VolumeServiceAdmin(target.loadRunningClusterSettings())) {
      probabilities.forEach(
          (fault, probability) -> admin.setFaultProbability(fault, scope, probability));
    } catch (RpcException e) {
      throw new OperationException(
          "The volume service did not accept the fault: " + e.getMessage());
    }
    FaultOptions.printProbabilities(probabilities);
  }
}
