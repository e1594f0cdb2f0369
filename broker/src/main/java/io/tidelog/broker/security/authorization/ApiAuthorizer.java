package io.tidelog.broker.security.authorization;

import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.security.AccessControl;
import io.tidelog.metadata.model.ClusterView;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Wraps each handler off the data path in the ACL checks that Kafka makes for its API, so that
 * handlers know nothing of ACLs. Produce, Fetch and Metadata check their own.
 */
public final class ApiAuthorizer {
  private final AccessControl access;
  private final Supplier<ClusterView> view;
  private final Map<ApiKeys, Rule> rules = new EnumMap<>(ApiKeys.class);

  public ApiAuthorizer(AccessControl access, Supplier<ClusterView> view) {
    this.access = access;
    this.view = view;
    ClusterRules.addRules(rules);
    TopicRules.addRules(rules);
    StreamsGroupRules.addRules(rules);
    ShareGroupRules.addRules(rules);
    GroupRules.addRules(rules);
    TransactionRules.addRules(rules);
  }

  /**
   * Throws IllegalStateException if {@code apiKey} has no rule, so that no API is served unchecked.
   */
  public ApiHandler guardHandler(ApiKeys apiKey, ApiHandler handler) {
    Rule rule = rules.get(apiKey);
    if (rule == null) {
      throw new IllegalStateException(apiKey + " needs a rule in " + getClass().getPackageName());
    }
    return request -> rule.handleCall(new AuthorizedRequest(access, view.get(), request, handler));
  }
}
