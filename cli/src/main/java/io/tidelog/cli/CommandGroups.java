package io.tidelog.cli;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Help;
import picocli.CommandLine.Model.UsageMessageSpec;

/** Adds subcommands in groups, each of which has its own heading in the help. */
final class CommandGroups {
  private final CommandLine root;
  private final Map<String, List<String>> namesByHeading = new LinkedHashMap<>();

  CommandGroups(CommandLine root) {
    this.root = root;
    root.getHelpSectionMap().remove(UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING);
    root.getHelpSectionMap().put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, this::renderGroups);
  }

  /** Each of {@code commands} is an annotated class or a {@link CommandLine}. */
  void addGroup(String heading, List<?> commands) {
    int previousCount = root.getSubcommands().size();
    commands.forEach(root::addSubcommand);
    namesByHeading.put(
        heading, root.getSubcommands().keySet().stream().skip(previousCount).toList());
  }

  private String renderGroups(Help help) {
    var text = new StringBuilder();
    namesByHeading.forEach(
        (heading, names) -> {
          var helpByName = new LinkedHashMap<>(help.subcommands());
          helpByName.keySet().retainAll(names);
          text.append(help.createHeading("%n%s:%n", heading)).append(help.commandList(helpByName));
        });
    return text.toString();
  }
}
