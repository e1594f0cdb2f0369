package io.tidelog.broker.security;

import io.tidelog.metadata.model.Acl;
import io.tidelog.metadata.model.AclSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Finds the ACLs that the filters of one request match. Not thread-safe. */
final class AclFinder {
  /** Bounds the time of one request to a few seconds. */
  private static final long MAX_COMPARISON_COUNT = 20_000_000;

  /** A resource pattern. Unlike Kafka's class, it accepts every type. */
  record Pattern(ResourceType resourceType, PatternType patternType, String name) {
    List<Acl> findAcls(AclSet acls, @Nullable String principal) {
      return acls.findAcls(resourceType.code(), patternType.code(), name, principal);
    }
  }

  private final AclSet acls;
  private long comparisonCount;

  AclFinder(AclSet acls) {
    this.acls = acls;
  }

  /** Returns the patterns whose ACLs, if any, apply to the resource. */
  static List<Pattern> listCoveringPatterns(AclSet acls, ResourceType type, String name) {
    List<Pattern> patterns = new ArrayList<>();
    patterns.add(new Pattern(type, PatternType.LITERAL, name));
    if (!name.equals(ResourcePattern.WILDCARD_RESOURCE)) {
      patterns.add(new Pattern(type, PatternType.LITERAL, ResourcePattern.WILDCARD_RESOURCE));
    }
    for (String prefix : acls.findPrefixes(type.code(), PatternType.PREFIXED.code(), name)) {
      patterns.add(new Pattern(type, PatternType.PREFIXED, prefix));
    }
    return patterns;
  }

  List<Acl> findMatches(AclBindingFilter filter) {
    List<Acl> candidates = listCandidates(filter);
    comparisonCount += candidates.size();
    if (comparisonCount > MAX_COMPARISON_COUNT) {
      throw new InvalidRequestException(
          "The filters select more than %d ACLs in total; send fewer filters at once"
              .formatted(MAX_COMPARISON_COUNT));
    }
    return candidates.stream().filter(acl -> filter.matches(toBinding(acl))).toList();
  }

  static AclBinding toBinding(Acl acl) {
    return new AclBinding(
        new ResourcePattern(
            ResourceType.fromCode(acl.resourceType()),
            acl.resourceName(),
            PatternType.fromCode(acl.patternType())),
        new AccessControlEntry(
            acl.principal(),
            acl.host(),
            AclOperation.fromCode(acl.operation()),
            AclPermissionType.fromCode(acl.permissionType())));
  }

  static Acl fromBinding(AclBinding binding) {
    ResourcePattern pattern = binding.pattern();
    AccessControlEntry entry = binding.entry();
    return new Acl(
        pattern.resourceType().code(),
        pattern.patternType().code(),
        pattern.name(),
        entry.principal(),
        entry.host(),
        entry.operation().code(),
        entry.permissionType().code());
  }

  /** Returns the only ACL that {@code filter} can match. */
  static Acl fromExactFilter(AclBindingFilter filter) {
    return new Acl(
        filter.patternFilter().resourceType().code(),
        filter.patternFilter().patternType().code(),
        filter.patternFilter().name(),
        filter.entryFilter().principal(),
        filter.entryFilter().host(),
        filter.entryFilter().operation().code(),
        filter.entryFilter().permissionType().code());
  }

  private List<Acl> listCandidates(AclBindingFilter filter) {
    String name = filter.patternFilter().name();
    String principal = filter.entryFilter().principal();
    if (name != null) {
      ResourceType type = filter.patternFilter().resourceType();
      return (type == ResourceType.ANY ? Stream.of(ResourceType.values()) : Stream.of(type))
          .flatMap(each -> listCoveringPatterns(acls, each, name).stream())
          .flatMap(pattern -> pattern.findAcls(acls, principal).stream())
          .toList();
    }
    return principal == null ? acls.listAll() : acls.findAclsOfPrincipal(principal);
  }
}
