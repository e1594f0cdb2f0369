package io.tidelog.cli.command;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.cli.config.OptionChecks;
import io.tidelog.metadata.model.AuditEvent;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the audit log. */
@Command(name = "audit", description = "Shows who has changed what, and the refused logins.")
public final class AuditLogCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "TEXT",
      arity = "0..1",
      description = "Shows only the events that contain this text, such as a topic or a user.")
  private String text = "";

  @Option(
      names = "--category",
      paramLabel = "CATEGORY",
      split = ",",
      description = "Any of change, automatic and refused_login. Default: change.")
  private Set<AuditEvent.Category> categories = EnumSet.of(AuditEvent.Category.CHANGE);

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Shows the latest N events. Default: 50.")
  private int maxCount = 50;

  @Option(names = "--json", description = "Prints one JSON object for each event.")
  private boolean json;

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public Integer call() throws JsonProcessingException {
    OptionChecks.checkRange("--limit", maxCount, 1, Integer.MAX_VALUE);
    List<AuditEvent> events;
    try (var admin = new ClusterAdmin(target.loadRunningClusterSettings())) {
      events = admin.listAuditEvents(categories, text, maxCount).reversed();
    }
    if (json) {

      for (AuditEvent event : events) {
        System.out.println(TextFormats.formatJson(event));
      }
    } else if (events.isEmpty()) {
      System.err.println("No event matches.");
    } else {
      List<List<String>> rows = new ArrayList<>();
      rows.add(List.of("TIME", "PRINCIPAL", "ADDRESS", "ACTION", "RESOURCE", "VALUE"));
      events.forEach(event -> rows.add(formatEvent(event)));
      System.out.print(TextFormats.formatTable(rows));
    }
    return ExitCode.OK;
  }

  private static List<String> formatEvent(AuditEvent event) {
    AuditEvent.Change change = event.change();
    return TextFormats.formatRow(
        TextFormats.formatTime(event.timeMs()),
        event.actor().principal(),
        event.actor().address(),
        change.action() + (event.count() > 1 ? " (" + event.count() + " times)" : ""),
        change.resource(),
        TextFormats.formatValues(change));
  }
}
