package io.tidelog.link.control;

import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Copies ACLs and quotas, and names the SCRAM users, whose credentials Kafka does not disclose.
 * Removes nothing, so revoking Write on the source stops no producer here.
 */
final class AccessSynchronizer {
  private AccessSynchronizer() {}

  /** Returns what could not be copied. */
  static List<String> synchronizeAccess(LinkContext context) {
    List<String> problems = new ArrayList<>();
    if (context.copiesSubject(Link.Subject.ACLS)) {
      collectProblems(problems, "ACLs", () -> copyAcls(context));
      collectProblems(problems, "SCRAM users", () -> listMissingUsers(context));
    }
    if (context.copiesSubject(Link.Subject.QUOTAS)) {
      collectProblems(
          problems, "Quotas", () -> context.target().setQuotas(context.source().listQuotas()));
    }
    return problems;
  }

  private static void collectProblems(
      List<String> problems, String subject, Supplier<List<String>> step) {
    try {
      step.get().forEach(problem -> problems.add(subject + ": " + problem));
    } catch (LinkException e) {
      problems.add(subject + ": " + e.getMessage());
    }
  }

  /** Omits the ACLs of single topics that the link does not copy, or no longer copies. */
  private static List<String> copyAcls(LinkContext context) {
    Predicate<String> pattern = LinkNames.compilePattern(context.link().options().topicPattern());
    Map<String, Topic> topics = context.target().getView().topicsByName();
    Predicate<String> isCopied =
        name -> {
          Topic topic = topics.get(name);
          return topic == null
              ? pattern.test(name)
              : topic.isLinkedBy(context.link().name()) && topic.isUnpromoted();
        };
    return context
        .target()
        .addAcls(
            context.source().listAcls().stream()
                .filter(acl -> !isForOneTopic(acl.pattern()) || isCopied.test(acl.pattern().name()))
                .toList());
  }

  private static boolean isForOneTopic(ResourcePattern resource) {
    return resource.resourceType() == ResourceType.TOPIC
        && resource.patternType() == PatternType.LITERAL
        && !resource.name().equals(ResourcePattern.WILDCARD_RESOURCE);
  }

  private static List<String> listMissingUsers(LinkContext context) {
    Set<String> users = new TreeSet<>(context.source().listScramUsers());
    users.removeAll(context.target().getScramUsers());
    return users.isEmpty()
        ? List.of()
        : List.of(
            "The source discloses no passwords. Create these users here: "
                + String.join(", ", users));
  }
}
