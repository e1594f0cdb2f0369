package io.tidelog.cli.node;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.local.JavaCommand;
import io.tidelog.cli.local.StartupCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Creates the {@link StartupCache} from a {@link TrainingRun} in a second JVM. */
@Command(
    name = "optimize",
    description =
        "Caches loaded classes beside tidelog.jar, so that nodes and commands start faster.",
    footer =
        "%nIt briefly runs a cluster on free ports of 127.0.0.1. Repeat it after updating the JDK.")
public final class OptimizeCommand implements Callable<Integer> {
  @Option(names = "--train", hidden = true)
  private @Nullable Path trainingDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (trainingDirectory != null) {
      TrainingRun.runCluster(trainingDirectory);
      return ExitCode.OK;
    }
    replaceCache();
    return ExitCode.OK;
  }

  private static void replaceCache() throws IOException, InterruptedException {
    Path path =
        StartupCache.findPath()
            .orElseThrow(() -> new OperationException("The class path must be tidelog.jar alone."));
    Path directory;
    try {
      directory = Files.createTempDirectory(path.getParent(), "training-");
    } catch (IOException e) {
      throw new OperationException("Cannot write beside " + path + ": " + e);
    }
    try {
      // Running JVMs have mapped the previous file, so it is replaced instead of overwritten.
      Files.move(createCache(directory), path, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Utils.delete(directory.toFile());
    }
    System.out.println("Wrote " + path + ".");
  }

  private static Path createCache(Path directory) throws IOException, InterruptedException {
    Path output = directory.resolve("cache");
    Path log = directory.resolve("training.log");
    List<String> options = new ArrayList<>(StartupCache.SHARED_OPTIONS);
    options.addAll(
        List.of(
            "-XX:AOTCacheOutput=" + output,
            "-Xlog:aot=error",
            StartupCache.COLLECTOR_OPTION,
            "-XX:TieredStopAtLevel=1",
            "-XX:MaxDirectMemorySize=4g",
            "-XX:+UnlockDiagnosticVMOptions",
            // Cached machine code is specific to this CPU, and an image runs on others.
            "-XX:-AOTAdapterCaching",
            // Profiles of an idle cluster would mislead the compiler under load.
            "-XX:-AOTRecordTraining"));
    int exitCode =
        new ProcessBuilder(
                JavaCommand.createCommand(options, "optimize", "--train", directory.toString()))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start()
            .waitFor();
    if (exitCode != 0 || !Files.exists(output)) {
      throw new OperationException(
          "The training run failed with exitCode=" + exitCode + ":\n" + Files.readString(log));
    }
    return output;
  }
}
