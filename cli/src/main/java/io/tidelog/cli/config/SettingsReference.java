package io.tidelog.cli.config;

import io.tidelog.common.settings.Setting;
import picocli.CommandLine.Command;

/** Generates docs/configuration.md from the catalog. */
@Command(name = "settings", description = "Prints the reference of all settings, as Markdown.")
public final class SettingsReference implements Runnable {
  private static final String INTRODUCTION =
      """
      # Configuration

      This page is generated from the code: `./tidelog settings > docs/configuration.md`.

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

  @Override
  public void run() {
    System.out.print(renderMarkdown());
  }

  public static String renderMarkdown() {
    var markdown = new StringBuilder(INTRODUCTION);
    for (SettingsCatalog.Section section : SettingsCatalog.SECTIONS) {
      markdown
          .append("\n## ")
          .append(section.title())
          .append("\n\n| Key | Default | Description |\n|---|---|---|\n");
      for (Setting<?> setting : section.listSettings()) {
        markdown.append(
            "| `%s` | %s | %s |\n"
                .formatted(
                    setting.key(),
                    describeDefault(setting),
                    setting.description().replace("|", "\\|").replace("<", "&lt;")));
      }
    }
    return markdown.toString();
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
