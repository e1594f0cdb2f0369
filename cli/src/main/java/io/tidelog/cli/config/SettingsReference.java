package io.tidelog.cli.config;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

import io.tidelog.common.settings.Setting;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** Generates docs/reference/configuration.md from the catalog. */
@Command(name = "settings", description = "Prints the reference of all settings, as Markdown.")
public final class SettingsReference implements Runnable {
  private static final String INTRODUCTION =
      """
      # Configuration

      This page is generated from the code: `./tidelog settings > docs/reference/configuration.md`.

      A node reads each setting from the first of these sources that has it:

      | Source | Example |
      |---|---|
      | A flag | `--set cache.hot.bytes=1073741824` |
      | The environment | `TIDELOG_CACHE_HOT_BYTES=1073741824` |
      | A UTF-8 [properties file](https://docs.oracle.com/en/java/javase/25/docs/api/java.base/java/util/Properties.html#load(java.io.Reader)), named by `--config` | `cache.hot.bytes=1073741824` |

      An unknown key or an invalid value stops the command with exit code 2. Every role accepts every key, so
      all nodes can share one file. A secret is refused as a flag, because flags appear in the process list.
      A node reads its settings when it starts.

      | Value | Forms |
      |---|---|
      | A size, whose key contains `bytes` | A number of bytes, or a unit: `512MiB`, `1.5 GiB`, `25MB` |
      | A duration, whose key ends in a unit | A number in that unit, or its own: `500us`, `250ms`, `30s`, `5min`, `12h`, `7d`. A retention or expiration refuses `M`, which could mean months, and a topic default also `m` |
      | A choice, `true` or `false` | Any letter case |
      | A secret | The value, or `KEY.file` with the name of a file that holds it: `cluster.secret.file=/run/secrets/cluster` |

      A value in quotes is refused, and so is a secret that is a placeholder. `cluster.secret` needs 32 characters;
      tokens, passwords and the object service's secret key need 16.

      `tidelog up` reads the same sources, stores the settings with the cluster and gives them to every node.
      There, a key can be limited to a role or to one node: `--set 'broker/jvm.options=-Xmx2g'`,
      `--set 'broker-2/launch.prefix=taskset -c 4-5'`.
      """;

  private static final List<String> COMMON_KEYS =
      List.of(
          "node.id",
          "node.zone",
          "bind.host",
          "advertised.host",
          "data.directory",
          "controller.addresses",
          "cluster.secret",
          "rpc.tls.certificate.file",
          "rpc.tls.key.file",
          "rpc.tls.trust.file",
          "object.endpoints",
          "object.bucket",
          "object.access.key",
          "object.secret.key",
          "volume.backend",
          "volume.service.addresses",
          "volume.emulation.enabled",
          "wal.replicas",
          "wal.capacity.bytes",
          "memory.bytes",
          "kafka.tls.certificate.file",
          "kafka.tls.key.file",
          "kafka.sasl.mechanisms",
          "kafka.admin.password",
          "http.read.token",
          "autoscale.min.brokers",
          "autoscale.max.brokers");

  @Override
  public void run() {
    System.out.print(renderMarkdown());
  }

  public static String renderMarkdown() {
    var markdown = new StringBuilder(INTRODUCTION);
    appendTable(
        markdown,
        "Settings that most clusters need",
        COMMON_KEYS.stream().map(key -> requireNonNull(SettingsCatalog.findSetting(key), key)));
    for (SettingsCatalog.Section section : SettingsCatalog.SECTIONS) {
      appendTable(
          markdown,
          section.title(),
          section.listSettings().stream().filter(setting -> !COMMON_KEYS.contains(setting.key())));
    }
    return markdown.toString();
  }

  /** Settings with the same default and description share a row. */
  private static void appendTable(
      StringBuilder markdown, String title, Stream<? extends Setting<?>> settings) {
    markdown.append("\n## %s\n\n| Key | Default | Description |\n|---|---|---|\n".formatted(title));
    settings
        .collect(
            groupingBy(
                setting ->
                    describeDefault(setting)
                        + " | "
                        + setting.description().replace("|", "\\|").replace("<", "&lt;"),
                LinkedHashMap::new,
                mapping(setting -> "`" + setting.key() + "`", joining(", "))))
        .forEach((cells, keys) -> markdown.append("| %s | %s |\n".formatted(keys, cells)));
  }

  private static String describeDefault(Setting<?> setting) {
    String text = setting.defaultText();
    if (text == null) {
      return "required";
    }
    if (setting.secret()) {
      return "none; secret";
    }
    return text.isEmpty() ? "none" : "`" + text + "`";
  }
}
