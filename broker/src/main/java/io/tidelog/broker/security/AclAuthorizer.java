package io.tidelog.broker.security;

import io.tidelog.metadata.model.Acl;
import io.tidelog.metadata.model.AclSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.server.authorizer.AclCreateResult;
import org.apache.kafka.server.authorizer.AclDeleteResult;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.server.authorizer.AuthorizerServerInfo;
import org.apache.kafka.server.authorizer.internals.CidrUtils;

/**
 * Makes the decisions of Kafka's StandardAuthorizer, with which AclAuthorizerTest compares it, from
 * the view's ACLs. It keeps no copy of them, and reads no ACL of another principal. Thread-safe.
 */
class AclAuthorizer implements Authorizer {
  private static final String ANY_HOST = "*";
  private static final String ANY_PRINCIPAL = "User:*";
  private static final Map<AclOperation, AclOperation> IMPLIED_OPERATIONS =
      Map.of(
          AclOperation.READ, AclOperation.DESCRIBE,
          AclOperation.WRITE, AclOperation.DESCRIBE,
          AclOperation.DELETE, AclOperation.DESCRIBE,
          AclOperation.ALTER, AclOperation.DESCRIBE,
          AclOperation.ALTER_CONFIGS, AclOperation.DESCRIBE_CONFIGS);

  private final Supplier<AclSet> currentAcls;
  private final Set<String> superUsers;
  private final boolean allowsWithoutAcl;

  AclAuthorizer(Supplier<AclSet> currentAcls, Set<String> superUsers, boolean allowsWithoutAcl) {
    this.currentAcls = currentAcls;
    this.superUsers = superUsers;
    this.allowsWithoutAcl = allowsWithoutAcl;
  }

  boolean isAllowed(
      String principal, String host, AclOperation operation, ResourceType type, String name) {
    if (superUsers.contains(principal)) {
      return true;
    }
    AclSet acls = currentAcls.get();
    List<AclFinder.Pattern> patterns = AclFinder.listCoveringPatterns(acls, type, name);
    boolean allowed = false;
    for (AclFinder.Pattern pattern : patterns) {
      for (String subject : List.of(principal, ANY_PRINCIPAL)) {
        for (Acl acl : pattern.findAcls(acls, subject)) {
          if (coversOperation(acl, operation) && coversHost(acl, host)) {
            if (acl.isDenial()) {
              return false;
            }
            allowed = true;
          }
        }
      }
    }
    return allowed
        || (allowsWithoutAcl
            && patterns.stream().allMatch(pattern -> pattern.findAcls(acls, null).isEmpty()));
  }

  @Override
  public List<AuthorizationResult> authorize(
      AuthorizableRequestContext context, List<Action> actions) {
    String principal = context.principal().toString();
    String host = context.clientAddress().getHostAddress();
    return actions.stream()
        .map(
            action ->
                isAllowed(
                        principal,
                        host,
                        action.operation(),
                        action.resourcePattern().resourceType(),
                        action.resourcePattern().name())
                    ? AuthorizationResult.ALLOWED
                    : AuthorizationResult.DENIED)
        .toList();
  }

  /** Kafka's {@link #authorizeByResourceType} converts every ACL, so it gets only the client's. */
  boolean isAllowedOnAnyResource(
      AuthorizableRequestContext context, AclOperation operation, ResourceType type) {
    AclSet acls = currentAcls.get();
    var filtered =
        new AclAuthorizer(() -> acls, superUsers, allowsWithoutAcl) {
          @Override
          public Iterable<AclBinding> acls(AclBindingFilter filter) {
            return Stream.of(context.principal().toString(), ANY_PRINCIPAL)
                .flatMap(principal -> acls.findAclsOfPrincipal(principal).stream())
                .map(AclFinder::toBinding)
                .filter(filter::matches)
                .toList();
          }
        };
    return filtered.authorizeByResourceType(context, operation, type)
        == AuthorizationResult.ALLOWED;
  }

  @Override
  public Iterable<AclBinding> acls(AclBindingFilter filter) {
    return new AclFinder(currentAcls.get())
        .findMatches(filter).stream().map(AclFinder::toBinding).toList();
  }

  @Override
  public List<CompletionStage<AclCreateResult>> createAcls(
      AuthorizableRequestContext context, List<AclBinding> bindings) {
    throw new UnsupportedOperationException("AclHandlers creates ACLs");
  }

  @Override
  public List<CompletionStage<AclDeleteResult>> deleteAcls(
      AuthorizableRequestContext context, List<AclBindingFilter> filters) {
    throw new UnsupportedOperationException("AclHandlers deletes ACLs");
  }

  @Override
  public Map<Endpoint, CompletionStage<Void>> start(AuthorizerServerInfo server) {
    return Map.of();
  }

  @Override
  public void configure(Map<String, ?> configs) {}

  @Override
  public void close() {}

  private static boolean coversOperation(Acl acl, AclOperation requested) {
    AclOperation operation = AclOperation.fromCode(acl.operation());
    return operation == AclOperation.ALL
        || operation == requested
        || (!acl.isDenial() && IMPLIED_OPERATIONS.get(operation) == requested);
  }

  private static boolean coversHost(Acl acl, String host) {
    return acl.host().equals(ANY_HOST)
        || acl.host().equals(host)
        || CidrUtils.isInRange(host, acl.host());
  }
}
