package io.tidelog.broker.security;

import io.tidelog.broker.limits.RateLimitedLogger;
import io.tidelog.broker.network.ClientState;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.ClusterView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.metadata.AccessControlEntryRecord;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.security.authorizer.AclEntry;
import org.apache.kafka.server.AuthHelper;
import org.apache.kafka.server.authorizer.Authorizer;
import org.slf4j.LoggerFactory;

/**
 * Decides with Kafka's authorizer what a client may do. Allows everything if ACLs are off.
 * Thread-safe.
 */
public final class AccessControl {
  static final EntryFormat<AccessControlEntryRecord> FORMAT =
      new EntryFormat<>("acl.v1/", AccessControlEntryRecord::new, UnaryOperator.identity());

  private static final RateLimitedLogger DENIAL_LOGGER =
      new RateLimitedLogger(LoggerFactory.getLogger("kafka.authorizer.logger"));

  private final boolean enabled;
  private final StandardAuthorizer authorizer = new StandardAuthorizer();
  private final Optional<Plugin<Authorizer>> plugin;
  private final AuthHelper helper;
  private final EntryCache<AccessControlEntryRecord, Long> generation;

  /** Confined to {@link #loadAcls}, whose calls the cache serializes. */
  private long loadCount;

  AccessControl(Settings settings, Supplier<ClusterView> view) {
    enabled =
        switch (settings.getValue(SecuritySettings.ACL_MODE)) {
          case AUTO -> SecuritySettings.isAuthenticationRequired(settings);
          case ON -> true;
          case OFF -> false;
        };
    if (enabled) {
      configureAuthorizer(settings);
    }
    plugin =
        enabled
            ? Optional.of(Plugin.wrapInstance(authorizer, new Metrics(), "authorizer"))
            : Optional.empty();
    helper = new AuthHelper(plugin);
    generation = new EntryCache<>(view, FORMAT, this::loadAcls);
  }

  public boolean isEnabled() {
    return enabled;
  }

  /**
   * Returns the authorizer for the group coordinator. Every check of this class updates its ACLs.
   */
  public Optional<Plugin<Authorizer>> getPlugin() {
    return plugin;
  }

  /** Checks an operation that the client asked for, and logs a denial. */
  public boolean authorizeOperation(
      RequestContext context, AclOperation operation, ResourceType type, String name) {
    if (isAllowed(context, operation, type, name)) {
      return true;
    }
    DENIAL_LOGGER.logEvent(
        ClientState.getTenant(context.principal, context.clientAddress),
        () ->
            "Principal = %s is Denied operation = %s from host = %s for request = %s on resource = %s:%s"
                .formatted(
                    context.principal,
                    operation,
                    context.clientAddress.getHostAddress(),
                    context.header.apiKey(),
                    type,
                    name));
    return false;
  }

  /** Checks an operation without logging, for filtering a listing or trying an alternative. */
  public boolean isAllowed(
      RequestContext context, AclOperation operation, ResourceType type, String name) {
    return !enabled || getHelper().authorize(context, operation, type, name, false, false, 1);
  }

  public boolean isAllowedOnCluster(RequestContext context, AclOperation operation) {
    return isAllowed(context, operation, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
  }

  public boolean authorizeTopicCreation(RequestContext context, String name) {
    return isAllowedOnCluster(context, AclOperation.CREATE)
        || authorizeOperation(context, AclOperation.CREATE, ResourceType.TOPIC, name);
  }

  public boolean mayWriteAnyTopic(RequestContext context) {
    return !enabled
        || getHelper().authorizeByResourceType(context, AclOperation.WRITE, ResourceType.TOPIC);
  }

  /** Returns the bit set that Kafka's responses call authorized operations. */
  public int getAllowedOperations(RequestContext context, ResourceType type, String name) {
    int bits = 0;
    for (AclOperation operation : AclEntry.supportedOperations(type)) {
      bits |= isAllowed(context, operation, type, name) ? 1 << operation.code() : 0;
    }
    return bits;
  }

  public int getAllowedClusterOperations(RequestContext context) {
    return isAllowedOnCluster(context, AclOperation.DESCRIBE)
        ? getAllowedOperations(context, ResourceType.CLUSTER, Resource.CLUSTER_NAME)
        : 0;
  }

  /** Returns a number that changes whenever the ACLs do. */
  long getGeneration() {
    return generation.getValue();
  }

  Iterable<AclBinding> findAcls(AclBindingFilter filter) {
    generation.getValue();
    return authorizer.acls(filter);
  }

  private AuthHelper getHelper() {
    generation.getValue();
    return helper;
  }

  private void configureAuthorizer(Settings settings) {
    List<KafkaPrincipal> superUsers =
        new ArrayList<>(settings.getValue(SecuritySettings.SUPER_USERS));
    if (SecuritySettings.hasAdminUser(settings)
        && ListenerSecurity.listListeners(settings).stream().anyMatch(ListenerSecurity::usesSasl)) {
      superUsers.add(new KafkaPrincipal(KafkaPrincipal.USER_TYPE, Credentials.ADMIN_USER));
    }
    authorizer.configure(
        Map.of(
            StandardAuthorizer.SUPER_USERS_CONFIG,
            superUsers.stream().map(KafkaPrincipal::toString).collect(Collectors.joining(";")),
            StandardAuthorizer.ALLOW_EVERYONE_IF_NO_ACL_IS_FOUND_CONFIG,
            settings.getValue(SecuritySettings.ALLOW_WITHOUT_ACL)));
  }

  private long loadAcls(List<AccessControlEntryRecord> records) {
    Map<Uuid, StandardAcl> aclsById = new HashMap<>();
    records.forEach(
        record -> aclsById.put(new Uuid(1, aclsById.size()), StandardAcl.fromRecord(record)));
    authorizer.loadSnapshot(aclsById);
    if (loadCount == 0) {
      authorizer.completeInitialLoad();
    }
    return ++loadCount;
  }
}
