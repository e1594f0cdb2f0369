package io.tidelog.broker.security;

import io.tidelog.broker.limits.RateLimitedLogger;
import io.tidelog.broker.network.ClientState;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.AclSet;
import io.tidelog.metadata.model.ClusterView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.security.authorizer.AclEntry;
import org.apache.kafka.server.authorizer.Authorizer;
import org.slf4j.LoggerFactory;

/** Decides what a client may do. Allows everything if ACLs are off. Thread-safe. */
public final class AccessControl {
  /** Every client's principal has the type User, so none can use the ACLs of this one. */
  public static final String CONSOLE_PRINCIPAL = "Console:operator";

  private static final RateLimitedLogger DENIAL_LOGGER =
      new RateLimitedLogger(LoggerFactory.getLogger("kafka.authorizer.logger"));

  private final boolean enabled;
  private final Supplier<ClusterView> view;
  private final AclAuthorizer authorizer;
  private final Optional<Plugin<Authorizer>> plugin;

  AccessControl(Settings settings, Supplier<ClusterView> view) {
    enabled =
        switch (settings.getValue(SecuritySettings.ACL_MODE)) {
          case AUTO -> SecuritySettings.isAuthenticationRequired(settings);
          case ON -> true;
          case OFF -> false;
        };
    this.view = view;
    authorizer =
        new AclAuthorizer(
            () -> view.get().acls(),
            listSuperUsers(settings),
            settings.getValue(SecuritySettings.ALLOW_WITHOUT_ACL));
    plugin =
        enabled
            ? Optional.of(Plugin.wrapInstance(authorizer, new Metrics(), "authorizer"))
            : Optional.empty();
  }

  public boolean isEnabled() {
    return enabled;
  }

  /** Returns the authorizer for the group coordinator. */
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
    return !enabled
        || authorizer.isAllowed(
            context.principal.toString(),
            context.clientAddress.getHostAddress(),
            operation,
            type,
            name);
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
        || authorizer.isAllowedOnAnyResource(context, AclOperation.WRITE, ResourceType.TOPIC);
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

  /** The console's host is 0.0.0.0, since a broker does not know the browser's address. */
  public boolean mayConsoleReadTopic(String name) {
    return !enabled
        || authorizer.isAllowed(
            CONSOLE_PRINCIPAL, "0.0.0.0", AclOperation.READ, ResourceType.TOPIC, name);
  }

  /** See {@link AclSet#getGeneration}. */
  Object getGeneration() {
    return view.get().acls().getGeneration();
  }

  Iterable<AclBinding> findAcls(AclBindingFilter filter) {
    return authorizer.acls(filter);
  }

  private static Set<String> listSuperUsers(Settings settings) {
    List<KafkaPrincipal> superUsers =
        new ArrayList<>(settings.getValue(SecuritySettings.SUPER_USERS));
    if (SecuritySettings.hasAdminUser(settings)) {
      superUsers.add(new KafkaPrincipal(KafkaPrincipal.USER_TYPE, Credentials.ADMIN_USER));
    }
    return superUsers.stream().map(KafkaPrincipal::toString).collect(Collectors.toSet());
  }
}
