package io.tidelog.broker.security;

import io.tidelog.metadata.model.Acl;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.metadata.ClientQuotaRecord;
import org.apache.kafka.common.metadata.UserScramCredentialRecord;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;

/**
 * The commands with which this cluster gets another cluster's ACLs and quotas.
 *
 * @param problems describes each rule that the commands omit
 */
public record CopiedAccessRules(List<Command> commands, List<String> problems) {
  private static final int MAX_ACLS_PER_COMMAND = 1000;

  /** The DENY ACLs come first, so that no state between two commands allows more. */
  public static CopiedAccessRules planAcls(ClusterView view, Collection<AclBinding> bindings) {
    List<Acl> added = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    for (AclBinding binding : bindings) {
      try {
        added.add(AclFinder.fromBinding(AclHandlers.validateAcl(binding)));
      } catch (IllegalArgumentException e) {
        problems.add(binding + ": " + e.getMessage());
      }
    }
    return new CopiedAccessRules(
        added.stream()
            .filter(acl -> !view.acls().containsAcl(acl))
            .sorted(Comparator.comparing(Acl::isDenial).reversed())
            .gather(Gatherers.windowFixed(MAX_ACLS_PER_COMMAND))
            .<Command>map(acls -> new TopicCommand.UpdateAcls(acls, List.of()))
            .toList(),
        problems);
  }

  public static CopiedAccessRules planQuotas(
      ClusterView view, Map<ClientQuotaEntity, Map<String, Double>> quotas) {
    List<ClientQuotaRecord> changes = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    quotas.forEach(
        (entity, values) ->
            values.forEach(
                (key, value) -> {
                  try {
                    QuotaHandlers.validateEntity(entity);
                    var alteration =
                        new ClientQuotaAlteration(
                            entity, List.of(new ClientQuotaAlteration.Op(key, value)));
                    changes.addAll(QuotaHandlers.toRecords(entity, List.of(alteration)));
                  } catch (InvalidRequestException e) {
                    problems.add(entity.entries() + ": " + e.getMessage());
                  }
                }));
    changes.removeAll(Set.copyOf(Quotas.FORMAT.readRecords(view.entries())));
    return new CopiedAccessRules(
        changes.isEmpty()
            ? List.of()
            : List.of((Command) Quotas.FORMAT.buildCommand(changes, List.of())),
        problems);
  }

  public static Set<String> listScramUsers(ClusterView view) {
    return Credentials.FORMAT.readRecords(view.entries()).stream()
        .map(UserScramCredentialRecord::name)
        .collect(Collectors.toSet());
  }
}
