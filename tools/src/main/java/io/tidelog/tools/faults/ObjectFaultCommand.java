package io.tidelog.tools.faults;

import io.tidelog.cli.command.TargetOptions;
import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.cloud.s3.ObjectServiceAdmin;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Injects faults into the object service. */
@Command(
    name = "object-service",
    description = "Makes S3 requests fail, until the fault is cleared or the service restarts.")
public final class ObjectFaultCommand implements Runnable {
  @Mixin private FaultOptions faultOptions = new FaultOptions();
  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    Map<ObjectFault, Double> probabilities = faultOptions.getProbabilities(ObjectFault.UNAVAILABLE);
    try (var admin = new ObjectServiceAdmin(target.loadRunningClusterSettings())) {
      probabilities.forEach(admin::setFaultProbability);
    }
    FaultOptions.printProbabilities(probabilities);
  }
}
