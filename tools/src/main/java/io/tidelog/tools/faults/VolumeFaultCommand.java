package io.tidelog.tools.faults;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.command.TargetOptions;
import io.tidelog.emulator.volume.VolumeServiceAdmin;
import io.tidelog.emulator.volume.model.FaultInjector;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.rpc.RpcException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Injects faults into the volume service. */
@Command(
    name = "volume-service",
    description = "Makes volume requests fail, until the fault is cleared or the service restarts.")
public final class VolumeFaultCommand implements Runnable {
  @Mixin private FaultOptions faultOptions = new FaultOptions();

  @Option(
      names = "--scope",
      paramLabel = "ID",
      description = "Limits the fault to one volume, or to one host such as broker-2.")
  private String scope = FaultInjector.ALL_VOLUMES;

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    Map<VolumeFault, Double> probabilities = faultOptions.getProbabilities(VolumeFault.UNAVAILABLE);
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
