package io.tidelog.cli.volumes;

import io.tidelog.cli.command.TargetOptions;
import io.tidelog.cli.command.TimeoutOption;
import io.tidelog.cli.status.VolumeServiceSummary;
import io.tidelog.common.Address;
import io.tidelog.common.settings.ConfigurationException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the commands that change the volume services of a running cluster. */
@Command(
    name = "volumes",
    description = "Lists, adds, drains, replaces and removes volume services, under load.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      VolumeCommands.ListCommand.class,
      VolumeCommands.AddCommand.class,
      VolumeCommands.DrainCommand.class,
      VolumeCommands.ReplaceCommand.class,
      VolumeCommands.RemoveCommand.class
    })
public final class VolumeCommands {
  private static final String INDEX_DESCRIPTION = "The service's index in `tidelog volumes list`.";
  private static final String ADDRESS_DESCRIPTION =
      "The RPC address of a running volume service with an empty data.directory.";

  private static Address parseAddress(String text) {
    try {
      return Address.parseAddress(text);
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException("Invalid address " + text + ": " + e.getMessage() + ".");
    }
  }

  private static VolumeServiceAdmin connect(TargetOptions target) {
    return new VolumeServiceAdmin(target.loadRunningClusterSettings(), System.err::println);
  }

  private static void removeService(VolumeServiceAdmin admin, int index, Duration timeout) {
    admin.removeService(index, timeout);
    System.out.printf("Removed volume service %d. You can stop it and delete its data.%n", index);
  }

  @Command(name = "list", description = "Shows each service's state, WALs and free space.")
  static final class ListCommand implements Runnable {
    @Mixin private TargetOptions target = new TargetOptions();

    @Override
    public void run() {
      try (VolumeServiceAdmin admin = connect(target)) {
        System.out.print(
            VolumeServiceSummary.formatTable(
                VolumeServiceSummary.listServices(admin.describeServices())));
      }
    }
  }

  @Command(name = "add", description = "Adds a service. No other node needs a restart.")
  static final class AddCommand implements Runnable {
    @Parameters(paramLabel = "HOST:PORT", description = ADDRESS_DESCRIPTION)
    private String address = "";

    @Option(names = "--zone", description = "Its zone. Required if the other services have zones.")
    private String zone = "";

    @Mixin private TargetOptions target = new TargetOptions();

    @Override
    public void run() {
      Address parsed = parseAddress(address);
      try (VolumeServiceAdmin admin = connect(target)) {
        int index = admin.addService(parsed, zone.strip(), null);
        System.out.printf("Volume service %d is at %s.%n", index, parsed);
      }
    }
  }

  @Command(
      name = "drain",
      description =
          "Moves the WALs and the controllers' mirror off services, and waits until their records are uploaded.")
  static final class DrainCommand implements Runnable {
    @Parameters(paramLabel = "INDEX", arity = "1..*", description = INDEX_DESCRIPTION)
    private List<Integer> indexes = List.of();

    @Option(names = "--cancel", description = "Returns draining services to use instead.")
    private boolean cancel;

    @Mixin private TargetOptions target = new TargetOptions();
    @Mixin private TimeoutOption timeoutOption = new TimeoutOption();

    @Override
    public void run() {
      Duration timeout = timeoutOption.getTimeout();
      try (VolumeServiceAdmin admin = connect(target)) {
        if (cancel) {
          admin.cancelDrain(indexes);
          System.out.println("Volume services " + indexes + " are active.");
        } else {
          admin.drainServices(indexes, timeout);
          System.out.println("Drained volume services " + indexes + ".");
        }
      }
    }
  }

  @Command(
      name = "replace",
      description = "Adds a service, and drains and removes another, which may have failed.")
  static final class ReplaceCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "INDEX", description = INDEX_DESCRIPTION)
    private int index;

    @Parameters(index = "1", paramLabel = "HOST:PORT", description = ADDRESS_DESCRIPTION)
    private String address = "";

    @Option(names = "--zone", description = "The new service's zone. Default: that of INDEX")
    private @Nullable String zone;

    @Mixin private TargetOptions target = new TargetOptions();
    @Mixin private TimeoutOption timeoutOption = new TimeoutOption();

    @Override
    public void run() {
      Address parsed = parseAddress(address);
      Duration timeout = timeoutOption.getTimeout();
      try (VolumeServiceAdmin admin = connect(target)) {
        int newIndex =
            admin.addService(parsed, zone == null ? admin.getZone(index) : zone.strip(), index);
        System.out.printf("Volume service %d is at %s.%n", newIndex, parsed);
        removeService(admin, index, timeout);
      }
    }
  }

  @Command(
      name = "remove",
      description = "Drains a service, which may have failed, and removes it permanently.")
  static final class RemoveCommand implements Runnable {
    @Parameters(paramLabel = "INDEX", description = INDEX_DESCRIPTION)
    private int index;

    @Mixin private TargetOptions target = new TargetOptions();
    @Mixin private TimeoutOption timeoutOption = new TimeoutOption();

    @Override
    public void run() {
      Duration timeout = timeoutOption.getTimeout();
      try (VolumeServiceAdmin admin = connect(target)) {
        removeService(admin, index, timeout);
      }
    }
  }
}
