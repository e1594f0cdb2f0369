package io.tidelog.tools.bench.compare;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.ClusterDirectory;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Starts a local cluster with {@code up} of any build.
 *
 * @param launcherCommand runs that build's command line
 * @param inMemory whether the volume and object services keep their files in {@link
 *     #MEMORY_DIRECTORY}
 */
public record TidelogLauncher(
    List<String> launcherCommand,
    int brokerCount,
    int volumeServiceCount,
    Map<String, String> settings,
    boolean inMemory,
    boolean tls)
    implements ServerLauncher {
  @Override
  public List<String> startCluster(RunResources resources, List<Integer> cores, int basePort)
      throws IOException {
    Path directory = resources.getDirectory().resolve("cluster");
    List<String> targetOptions = new ArrayList<>(List.of("--dir=" + directory));
    Map<String, String> allSettings = new TreeMap<>();
    if (inMemory) {
      Path dataDirectory = resources.createDirectory(MEMORY_DIRECTORY);
      Stream.concat(
              Stream.of(new NodeId(Role.OBJECT_SERVICE, 0)),
              IntStream.range(0, volumeServiceCount)
                  .mapToObj(id -> new NodeId(Role.VOLUME_SERVICE, id)))
          .forEach(node -> allSettings.put(node + "/data.directory", dataDirectory + "/" + node));
    }
    if (tls) {
      TlsFiles files = TlsFiles.createFiles(resources, cores);
      allSettings.put("kafka.tls.certificate.file", files.certificateFile().toString());
      allSettings.put("kafka.tls.key.file", files.keyFile().toString());
      targetOptions.addAll(files.listClientOptions());
    }
    allSettings.putAll(settings);

    List<String> command = new ArrayList<>(launcherCommand);
    command.addAll(List.of("up", "--detach", "--dir=" + directory, "--port=" + basePort));
    command.addAll(List.of("--brokers=" + brokerCount, "--volume-services=" + volumeServiceCount));
    allSettings.forEach((key, value) -> command.add("--set=" + key + "=" + value));
    resources.addCleanup(
        () -> {
          if (new ClusterDirectory(directory).hasCluster()) {
            LocalCluster.openCluster(directory).stopCluster();
          }
        });
    resources.startProcess("tidelog up", cores, command).waitForSuccess();
    return targetOptions;
  }
}
