package io.tidelog.broker.security;

import io.tidelog.broker.control.Decision;
import io.tidelog.broker.network.KafkaRequest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.CreateAclsResponseData.AclCreationResult;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.metadata.AccessControlEntryRecord;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsResponse;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.utils.internals.SecurityUtils;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.metadata.authorizer.StandardAclWithId;
import org.apache.kafka.server.authorizer.internals.CidrUtils;

/** Answers DescribeAcls, CreateAcls and DeleteAcls. */
final class AclHandlers {
  /** Bounds the product of filters and ACLs, which one task matches. */
  private static final int MAX_FILTER_COUNT = 10_000;

  private final AccessControl access;
  private final EntryStore store;

  AclHandlers(AccessControl access, EntryStore store) {
    this.access = access;
    this.store = store;
  }

  CompletableFuture<DescribeAclsResponseData> describeAcls(KafkaRequest request) {
    requireAcls();
    AclBindingFilter filter = request.getBody(DescribeAclsRequest.class).filter();
    return CompletableFuture.completedFuture(
        new DescribeAclsResponseData()
            .setResources(DescribeAclsResponse.aclsResources(access.findAcls(filter))));
  }

  CompletableFuture<CreateAclsResponseData> createAcls(KafkaRequest request) {
    requireAcls();
    List<AccessControlEntryRecord> records = new ArrayList<>();
    List<ApiError> errors = new ArrayList<>();
    for (var creation : request.getBody(CreateAclsRequest.class).aclCreations()) {
      try {
        records.add(toRecord(validateAcl(CreateAclsRequest.aclBinding(creation))));
        errors.add(ApiError.NONE);
      } catch (IllegalArgumentException e) {
        errors.add(new ApiError(Errors.INVALID_REQUEST, e.getMessage()));
      }
    }
    return store
        .changeRecords(request, AccessControl.FORMAT, records, List.of())
        .thenApply(
            outcome ->
                new CreateAclsResponseData()
                    .setResults(
                        errors.stream()
                            .map(error -> error.isFailure() ? error : outcome)
                            .map(
                                error ->
                                    new AclCreationResult()
                                        .setErrorCode(error.error().code())
                                        .setErrorMessage(error.message()))
                            .toList()));
  }

  CompletableFuture<DeleteAclsResponseData> deleteAcls(KafkaRequest request) {
    requireAcls();
    List<AclBindingFilter> filters = request.getBody(DeleteAclsRequest.class).filters();
    if (filters.size() > MAX_FILTER_COUNT) {
      throw new InvalidRequestException(
          "The request has " + filters.size() + " filters; the maximum is " + MAX_FILTER_COUNT);
    }
    return store.changeRecords(
        request, entries -> deleteMatches(AccessControl.FORMAT.readRecords(entries), filters));
  }

  private static Decision<DeleteAclsResponseData> deleteMatches(
      List<AccessControlEntryRecord> records, List<AclBindingFilter> filters) {
    List<AclBinding> acls =
        records.stream().map(record -> StandardAcl.fromRecord(record).toBinding()).toList();
    Set<AclBinding> removed = new LinkedHashSet<>();
    var response = new DeleteAclsResponseData();
    for (AclBindingFilter filter : filters) {
      // An ACL is reported under the first filter that matches it, which bounds the response.
      List<AclBinding> matches =
          acls.stream().filter(acl -> filter.matches(acl) && !removed.contains(acl)).toList();
      removed.addAll(matches);
      response
          .filterResults()
          .add(
              new DeleteAclsResponseData.DeleteAclsFilterResult()
                  .setMatchingAcls(
                      matches.stream()
                          .map(acl -> DeleteAclsResponse.matchingAcl(acl, ApiError.NONE))
                          .toList()));
    }
    return EntryStore.createDecision(
        AccessControl.FORMAT,
        List.of(),
        removed.stream().map(AclHandlers::toRecord).toList(),
        response);
  }

  private void requireAcls() {
    if (!access.isEnabled()) {
      throw new SecurityDisabledException(
          "ACLs are off; see the setting " + SecuritySettings.ACL_MODE.key());
    }
  }

  /** The constructors of AclBinding have already refused the values that only filters may have. */
  private static AclBinding validateAcl(AclBinding acl) {
    if (acl.isUnknown()) {
      throw new IllegalArgumentException(
          "The resource type, pattern type, operation or permission is unknown");
    }
    ResourcePattern resource = acl.pattern();
    if (resource.name().isEmpty() || acl.entry().host().isEmpty()) {
      throw new IllegalArgumentException("The resource name and the host must not be empty");
    }
    if (resource.resourceType() == ResourceType.CLUSTER
        && !resource.name().equals(Resource.CLUSTER_NAME)) {
      throw new IllegalArgumentException(
          "The only valid name for the CLUSTER resource is " + Resource.CLUSTER_NAME);
    }
    SecurityUtils.parseKafkaPrincipal(acl.entry().principal());
    if (acl.entry().host().contains("/")) {
      CidrUtils.validate(acl.entry().host());
    }
    return acl;
  }

  private static AccessControlEntryRecord toRecord(AclBinding acl) {
    return new StandardAclWithId(Uuid.ZERO_UUID, StandardAcl.fromAclBinding(acl)).toRecord();
  }
}
