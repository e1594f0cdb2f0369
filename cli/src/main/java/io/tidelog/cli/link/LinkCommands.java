package io.tidelog.cli.link;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.cli.command.TargetOptions;
import io.tidelog.cli.command.TimeoutOption;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.link.control.LinkException;
import io.tidelog.link.control.LinkNames;
import io.tidelog.link.control.LinkRequest;
import io.tidelog.link.control.LinkResponse;
import io.tidelog.link.control.LinkStatus;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.LinkCredentials;
import io.tidelog.metadata.model.LinkEntries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that manage links. */
@Command(
    name = "link",
    description =
        "Copies topics and group positions from Kafka or another Tidelog, with the same offsets.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      LinkCommands.Create.class,
      LinkCommands.Update.class,
      LinkCommands.ListLinks.class,
      LinkCommands.Status.class,
      LinkCommands.Pause.class,
      LinkCommands.Resume.class,
      LinkCommands.RollBack.class,
      LinkCommands.Promote.class,
      LinkCommands.Delete.class
    })
public final class LinkCommands {

  /** A command for one link, which prints the lines that it returns. */
  abstract static class NamedCommand implements Runnable {
    @Parameters(paramLabel = "NAME", description = "The link's name.")
    String name = "";

    @Mixin private TargetOptions target = new TargetOptions();

    /** Validates the options, and returns the operation. */
    abstract Function<LinkClient, List<String>> prepareOperation();

    @Override
    public final void run() {
      Function<LinkClient, List<String>> operation;
      try {
        LinkNames.validateName(name);
        operation = prepareOperation();
      } catch (LinkException e) {
        throw new ConfigurationException(e.getMessage());
      }
      try (var client = new LinkClient(target.loadRunningClusterSettings())) {
        operation
            .apply(client)
            .forEach(line -> System.out.println(TextFormats.escapeControls(line)));
      }
    }

    static LinkResponse sendRequest(LinkClient client, LinkRequest request) {
      return client.sendRequest(request, LinkClient.DEFAULT_TIMEOUT, System.err::println);
    }
  }

  @Command(name = "create", description = "Starts to copy topics and group positions.")
  static final class Create extends NamedCommand {
    @Mixin private SourceOptions source = new SourceOptions();

    @Override
    Function<LinkClient, List<String>> prepareOperation() {
      var request =
          new LinkRequest.Create(
              name,
              UUID.randomUUID(),
              source.createOptions(),
              Objects.requireNonNullElse(source.readCredentials(), LinkCredentials.NONE));
      return client -> sendRequest(client, request).lines();
    }
  }

  @Command(
      name = "update",
      description = "Changes the given options. Topics that are already linked stay linked.")
  static final class Update extends NamedCommand {
    @Mixin private SourceOptions source = new SourceOptions();

    @Override
    Function<LinkClient, List<String>> prepareOperation() {
      LinkCredentials credentials = source.readCredentials();
      UnaryOperator<Link.Options> changeOptions = source.parseOptions();
      return client ->
          sendRequest(
                  client,
                  new LinkRequest.Update(
                      name, changeOptions.apply(client.getLink(name).options()), credentials))
              .lines();
    }
  }

  @Command(name = "list", description = "Lists the links.")
  static final class ListLinks implements Runnable {
    @Mixin private TargetOptions target = new TargetOptions();

    @Override
    public void run() {
      List<List<String>> rows =
          new ArrayList<>(List.of(List.of("NAME", "STATE", "SOURCE", "TOPICS")));
      try (var admin = new ClusterAdmin(target.loadRunningClusterSettings())) {
        for (Link link : LinkEntries.listLinks(admin.fetchView().entries())) {
          rows.add(
              TextFormats.formatRow(
                  link.name(),
                  link.phase(),
                  link.options().bootstrapServers(),
                  link.options().topicPattern()));
        }
      }
      System.out.print(TextFormats.formatTable(rows));
    }
  }

  @Command(
      name = "status",
      description = "Shows the lag, the failed topics, and what is not copied.")
  static final class Status extends NamedCommand {
    @Option(names = "--json", description = "Prints JSON, with every topic.")
    private boolean printsJson;

    @Override
    Function<LinkClient, List<String>> prepareOperation() {
      return client -> {
        LinkStatus status =
            requireNonNull(sendRequest(client, new LinkRequest.Describe(name)).status());
        return printsJson ? formatJson(status) : LinkStatusText.formatStatus(status);
      };
    }
  }

  /** The output is ASCII, so that no character needs another escape. */
  static List<String> formatJson(LinkStatus status) {
    var mapper = new ObjectMapper();
    ObjectNode json = mapper.valueToTree(status);
    json.put("lagRecords", status.findLagRecords())
        .put("strandedRecords", status.findStrandedRecords());
    for (int index = 0; index < status.topics().size(); index++) {
      LinkStatus.TopicStatus topic = status.topics().get(index);
      ((ObjectNode) json.get("topics").get(index))
          .put("lagRecords", topic.findLagRecords())
          .put("strandedRecords", topic.findStrandedRecords());
    }
    try {
      return mapper
          .writerWithDefaultPrettyPrinter()
          .with(JsonWriteFeature.ESCAPE_NON_ASCII)
          .writeValueAsString(json)
          .lines()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Command(name = "pause", description = "Stops copying and relaying.")
  static final class Pause extends NamedCommand {
    @Override
    Function<LinkClient, List<String>> prepareOperation() {
      return client -> sendRequest(client, new LinkRequest.SetPaused(name, true)).lines();
    }
  }

  @Command(name = "resume", description = "Continues a paused link.")
  static final class Resume extends NamedCommand {
    @Override
    Function<LinkClient, List<String>> prepareOperation() {
      return client -> sendRequest(client, new LinkRequest.SetPaused(name, false)).lines();
    }
  }

  @Command(
      name = "rollback",
      description =
          "Copies the positions that groups have committed here to the source. Stop their consumers first.")
  static final class RollBack extends NamedCommand {
    @Override
    Function<LinkClient, List<String>> prepareOperation() {
      return client -> sendRequest(client, new LinkRequest.RollBack(name)).lines();
    }
  }

  @Command(
      name = "promote",
      description =
          "Waits until the copy is complete, and makes it writable. This cannot be undone.")
  static final class Promote extends NamedCommand {
    @Option(
        names = "--topics",
        paramLabel = "REGEX",
        description = "Promotes only the topics whose whole name matches.")
    private @Nullable String topicPattern;

    @Option(
        names = "--force",
        description =
            "For a lost source: promotes the copy as it is, and reports what it may lack.")
    private boolean force;

    @Mixin private TimeoutOption timeoutOption = new TimeoutOption();

    @Override
    Function<LinkClient, List<String>> prepareOperation() {
      var request =
          new LinkRequest.Promote(
              name, topicPattern == null ? null : SourceOptions.checkPattern(topicPattern), force);
      Duration timeout = timeoutOption.getTimeout();
      return client -> client.sendRequest(request, timeout, System.err::println).lines();
    }
  }

  @Command(
      name = "delete",
      description =
          "Removes the link. Its topics stay, and are read-only unless they were promoted.")
  static final class Delete extends NamedCommand {
    @Override
    Function<LinkClient, List<String>> prepareOperation() {
      return client ->
          sendRequest(client, new LinkRequest.Delete(name, client.getLink(name).linkId())).lines();
    }
  }
}
