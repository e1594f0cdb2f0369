package io.tidelog.broker.security;

import io.tidelog.broker.control.ChangeSubmitter;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.Decision;
import io.tidelog.broker.control.Futures;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.controller.client.ControllerProtocol;
import io.tidelog.metadata.model.Acl;
import io.tidelog.metadata.model.AclEntries;
import io.tidelog.metadata.model.AclSet;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.ConditionalCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;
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
import org.jspecify.annotations.Nullable;

/** Answers DescribeAcls, CreateAcls and DeleteAcls. */
final class AclHandlers {
  private static final EntryFormat<AccessControlEntryRecord> ENTRY_FORMAT =
      new EntryFormat<>(
          AclEntries.KEY_PREFIX, AccessControlEntryRecord::new, UnaryOperator.identity());

  /** A larger deletion takes several commands. */
  private static final int MAX_DELETION_BYTES = ControllerProtocol.MAX_COMMAND_SIZE_BYTES * 3 / 4;

  private static final int MAX_FILTER_COUNT = 10_000;

  private record Deletion(DeleteAclsResponseData response, List<Acl> remainingAcls) {}

  private final AccessControl access;
  private final ControllerAccess controller;

  AclHandlers(AccessControl access, ControllerAccess controller) {
    this.access = access;
    this.controller = controller;
  }

  CompletableFuture<DescribeAclsResponseData> describeAcls(KafkaRequest request) {
    requireAcls();
    AclBindingFilter filter = request.getBody(DescribeAclsRequest.class).filter();
    return CompletableFuture.completedFuture(
        new DescribeAclsResponseData()
            .setResources(DescribeAclsResponse.aclsResources(access.findAcls(filter))));
  }

  /** The DENY ACLs are stored first, so that they have effect even if the others do not fit. */
  CompletableFuture<CreateAclsResponseData> createAcls(KafkaRequest request) {
    requireAcls();
    List<Acl> denials = new ArrayList<>();
    List<Acl> grants = new ArrayList<>();
    List<BinaryOperator<ApiError>> errorSelectors = new ArrayList<>();
    for (var creation : request.getBody(CreateAclsRequest.class).aclCreations()) {
      try {
        Acl acl = AclFinder.fromBinding(validateAcl(CreateAclsRequest.aclBinding(creation)));
        (acl.isDenial() ? denials : grants).add(acl);
        errorSelectors.add((denialError, grantError) -> acl.isDenial() ? denialError : grantError);
      } catch (IllegalArgumentException e) {
        var error = new ApiError(Errors.INVALID_REQUEST, e.getMessage());
        errorSelectors.add((_, _) -> error);
      }
    }
    if (denials.isEmpty() && grants.isEmpty()) {
      return CompletableFuture.completedFuture(
          buildResponse(errorSelectors, ApiError.NONE, ApiError.NONE));
    }
    ChangeSubmitter submitter = controller.createSubmitter(request);
    return addAcls(submitter, denials)
        .thenCompose(
            denialError ->
                denialError.isFailure()
                    ? CompletableFuture.completedFuture(
                        buildResponse(errorSelectors, denialError, denialError))
                    : addGrantsAndAwaitViews(
                        submitter, grants, !denials.isEmpty(), errorSelectors));
  }

  private static CompletableFuture<CreateAclsResponseData> addGrantsAndAwaitViews(
      ChangeSubmitter submitter,
      List<Acl> grants,
      boolean hasStoredDenials,
      List<BinaryOperator<ApiError>> errorSelectors) {
    return addAcls(submitter, grants)
        .thenCompose(
            grantError ->
                grantError.isFailure() && !hasStoredDenials
                    ? CompletableFuture.completedFuture(
                        buildResponse(errorSelectors, grantError, grantError))
                    : Futures.captureApiError(
                            () -> submitter.awaitAllViews(ControllerAccess.DEFAULT_TIMEOUT_MS))
                        .thenApply(
                            viewError ->
                                buildResponse(
                                    errorSelectors,
                                    viewError,
                                    grantError.isFailure() ? grantError : viewError)));
  }

  CompletableFuture<DeleteAclsResponseData> deleteAcls(KafkaRequest request) {
    requireAcls();
    List<AclBindingFilter> filters = request.getBody(DeleteAclsRequest.class).filters();
    if (filters.size() > MAX_FILTER_COUNT) {
      throw new InvalidRequestException(
          "The request has " + filters.size() + " filters; the maximum is " + MAX_FILTER_COUNT);
    }
    ChangeSubmitter submitter = controller.createSubmitter(request);
    return blockDelayedCreations(submitter, filters)
        .thenCompose(
            _ -> submitDeletion(request, submitter, view -> findMatches(view.acls(), filters)));
  }

  /** A pattern cannot name the absent ACLs that it matches, so it conflicts with all creations. */
  private static CompletableFuture<Boolean> blockDelayedCreations(
      ChangeSubmitter submitter, List<AclBindingFilter> filters) {
    return filters.stream().allMatch(AclBindingFilter::matchesAtMostOne)
        ? CompletableFuture.completedFuture(true)
        : submitter.submitChange(
            ControllerAccess.DEFAULT_TIMEOUT_MS,
            view ->
                Decision.createDecision(
                    hasAclTable(view) ? new TopicCommand.UpdateAcls(List.of(), List.of()) : null,
                    true));
  }

  private static boolean hasAclTable(ClusterView view) {
    return ActiveFeatureLevel.getLevel(view.entries()) >= FeatureLevel.ACL_TABLE;
  }

  /** Returns null if both lists are empty. */
  static @Nullable ConditionalCommand buildCommand(
      ClusterView view, List<Acl> added, List<Acl> removed) {
    if (added.isEmpty() && removed.isEmpty()) {
      return null;
    }
    return hasAclTable(view)
        ? new TopicCommand.UpdateAcls(added, removed)
        : ENTRY_FORMAT.buildCommand(
            added.stream().map(AclHandlers::toRecord).toList(),
            removed.stream().map(AclHandlers::toRecord).toList());
  }

  private static CreateAclsResponseData buildResponse(
      List<BinaryOperator<ApiError>> errorSelectors, ApiError denialError, ApiError grantError) {
    return new CreateAclsResponseData()
        .setResults(
            errorSelectors.stream()
                .map(selector -> selector.apply(denialError, grantError))
                .map(
                    error ->
                        new AclCreationResult()
                            .setErrorCode(error.error().code())
                            .setErrorMessage(error.message()))
                .toList());
  }

  private static CompletableFuture<ApiError> addAcls(ChangeSubmitter submitter, List<Acl> acls) {
    return acls.isEmpty()
        ? CompletableFuture.completedFuture(ApiError.NONE)
        : Futures.captureApiError(
            () ->
                submitter.submitChange(
                    ControllerAccess.DEFAULT_TIMEOUT_MS,
                    view ->
                        Decision.createDecision(
                            buildCommand(view, acls, List.of()), ApiError.NONE)));
  }

  private CompletableFuture<DeleteAclsResponseData> submitDeletion(
      KafkaRequest request,
      ChangeSubmitter submitter,
      Function<ClusterView, Deletion> computeDeletion) {
    return submitter
        .submitChange(
            ControllerAccess.DEFAULT_TIMEOUT_MS,
            view -> decideNextCommand(view, computeDeletion.apply(view)))
        .thenCompose(
            rest ->
                rest.remainingAcls().isEmpty()
                    ? submitter
                        .awaitAllViews(ControllerAccess.DEFAULT_TIMEOUT_MS)
                        .thenApply(_ -> rest.response())
                    : submitDeletion(
                        request, controller.createDependentSubmitter(request), _ -> rest));
  }

  private static Decision<Deletion> decideNextCommand(ClusterView view, Deletion deletion) {
    List<Acl> acls = deletion.remainingAcls();
    int count = 0;
    for (long sizeBytes = 0; count < acls.size() && sizeBytes < MAX_DELETION_BYTES; count++) {
      sizeBytes += acls.get(count).computeSizeBytes();
    }
    return Decision.createDecision(
        buildCommand(view, List.of(), acls.subList(0, count)),
        new Deletion(deletion.response(), acls.subList(count, acls.size())));
  }

  private static Deletion findMatches(AclSet acls, List<AclBindingFilter> filters) {
    var finder = new AclFinder(acls);
    Set<Acl> removed = new TreeSet<>();
    Set<AclBindingFilter> appliedFilters = new HashSet<>();
    var response = new DeleteAclsResponseData();
    for (AclBindingFilter filter : filters) {
      // An ACL is reported under the first filter that matches it, which bounds the response.
      List<Acl> matches = appliedFilters.add(filter) ? finder.findMatches(filter) : List.of();
      response
          .filterResults()
          .add(
              new DeleteAclsResponseData.DeleteAclsFilterResult()
                  .setMatchingAcls(
                      matches.stream()
                          .filter(removed::add)
                          .map(
                              acl ->
                                  DeleteAclsResponse.matchingAcl(
                                      AclFinder.toBinding(acl), ApiError.NONE))
                          .toList()));
    }
    // The removal of an absent ACL conflicts with its delayed creation.
    appliedFilters.stream()
        .filter(AclBindingFilter::matchesAtMostOne)
        .map(AclFinder::fromExactFilter)
        .forEach(removed::add);
    // DENY ACLs go last, so that no state between two commands allows more.
    return new Deletion(
        response, removed.stream().sorted(Comparator.comparing(Acl::isDenial)).toList());
  }

  private void requireAcls() {
    if (!access.isEnabled()) {
      throw new SecurityDisabledException(
          "ACLs are off; see the setting " + SecuritySettings.ACL_MODE.key());
    }
  }

  /** The constructors of AclBinding have already refused the values that only filters may have. */
  static AclBinding validateAcl(AclBinding acl) {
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

  private static AccessControlEntryRecord toRecord(Acl acl) {
    return new StandardAclWithId(
            Uuid.ZERO_UUID, StandardAcl.fromAclBinding(AclFinder.toBinding(acl)))
        .toRecord();
  }
}
