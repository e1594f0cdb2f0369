package io.tidelog.broker.security;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.metadata.model.Acl;
import io.tidelog.metadata.model.AclSet;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares decisions and filter results with those of Kafka's StandardAuthorizer. */
class AclAuthorizerTest {
  private static final List<AclOperation> OPERATIONS =
      Stream.of(AclOperation.values())
          .filter(operation -> operation.code() > AclOperation.ALL.code())
          .toList();
  private static final List<ResourceType> TYPES = List.of(ResourceType.TOPIC, ResourceType.GROUP);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void agreesWithKafkaOnRandomAcls(boolean allowsWithoutAcl) {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      AclSet acls = AclSet.EMPTY.applyChanges(createAcls(random, seed % 100), List.of());
      var actual = new AclAuthorizer(() -> acls, Set.of("User:root"), allowsWithoutAcl);
      StandardAuthorizer expected = createKafkaAuthorizer(acls, allowsWithoutAcl);
      for (int count = 0; count < 200; count++) {
        RequestContext context =
            createContext(
                selectAny(random, List.of("alice", "bob", "carol", "root")),
                selectAny(random, List.of("192.0.2.1", "192.0.2.200")));
        AclOperation operation = selectAny(random, OPERATIONS);
        ResourceType type = selectAny(random, TYPES);
        var actions =
            List.of(
                new Action(
                    operation,
                    new ResourcePattern(type, createName(random), PatternType.LITERAL),
                    1,
                    false,
                    false));
        AclBindingFilter filter = createFilter(random);
        String message = "seed=" + seed + ", count=" + count;

        assertEquals(
            expected.authorize(context, actions), actual.authorize(context, actions), message);
        assertEquals(
            expected.authorizeByResourceType(context, operation, type)
                == AuthorizationResult.ALLOWED,
            actual.isAllowedOnAnyResource(context, operation, type),
            message);
        assertEquals(sortAcls(expected.acls(filter)), sortAcls(actual.acls(filter)), message);
      }
    }
  }

  static List<Acl> createAcls(Random random, int count) {
    return Stream.generate(
            () ->
                new Acl(
                    selectAny(random, TYPES).code(),
                    (random.nextBoolean() ? PatternType.LITERAL : PatternType.PREFIXED).code(),
                    createName(random),
                    selectAny(random, List.of("User:alice", "User:bob", "User:*", "Group:alice")),
                    selectAny(random, List.of("*", "*", "192.0.2.1", "192.0.2.128/25")),
                    (random.nextInt(8) == 0 ? AclOperation.ALL : selectAny(random, OPERATIONS))
                        .code(),
                    (random.nextInt(4) == 0 ? AclPermissionType.DENY : AclPermissionType.ALLOW)
                        .code()))
        .limit(count)
        .toList();
  }

  static StandardAuthorizer createKafkaAuthorizer(AclSet acls, boolean allowsWithoutAcl) {
    var authorizer =
        Plugin.wrapInstance(new StandardAuthorizer(), new Metrics(), "authorizer").get();
    authorizer.configure(
        Map.of(
            StandardAuthorizer.SUPER_USERS_CONFIG,
            "User:root",
            StandardAuthorizer.ALLOW_EVERYONE_IF_NO_ACL_IS_FOUND_CONFIG,
            allowsWithoutAcl));
    Map<Uuid, StandardAcl> aclsById = new HashMap<>();
    for (Acl acl : acls.listAll()) {
      aclsById.put(
          new Uuid(1, aclsById.size()), StandardAcl.fromAclBinding(AclFinder.toBinding(acl)));
    }
    authorizer.loadSnapshot(aclsById);
    authorizer.completeInitialLoad();
    return authorizer;
  }

  static RequestContext createContext(String user, String host) {
    return new RequestContext(
        new RequestHeader(ApiKeys.METADATA, (short) 12, "client", 0),
        "connection",
        InetAddress.ofLiteral(host),
        new KafkaPrincipal(KafkaPrincipal.USER_TYPE, user),
        new ListenerName("DEFAULT"),
        SecurityProtocol.SSL,
        ClientInformation.EMPTY,
        false);
  }

  private static AclBindingFilter createFilter(Random random) {
    return new AclBindingFilter(
        new ResourcePatternFilter(
            random.nextBoolean() ? ResourceType.ANY : selectAny(random, TYPES),
            random.nextInt(4) == 0 ? null : createName(random),
            selectAny(
                random,
                List.of(
                    PatternType.ANY,
                    PatternType.MATCH,
                    PatternType.LITERAL,
                    PatternType.PREFIXED))),
        new AccessControlEntryFilter(
            random.nextBoolean() ? null : "User:alice",
            random.nextBoolean() ? null : "*",
            AclOperation.ANY,
            AclPermissionType.ANY));
  }

  private static String createName(Random random) {
    if (random.nextInt(20) == 0) {
      return "*";
    }
    return String.join(
        "",
        Stream.generate(() -> selectAny(random, List.of("a", "b", "ü")))
            .limit(1 + random.nextInt(4))
            .toList());
  }

  private static List<Acl> sortAcls(Iterable<AclBinding> bindings) {
    List<Acl> acls = new ArrayList<>();
    bindings.forEach(binding -> acls.add(AclFinder.fromBinding(binding)));
    return acls.stream().sorted().toList();
  }

  private static <T> T selectAny(Random random, List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
