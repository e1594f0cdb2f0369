package io.tidelog.broker.security;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.control.ChangeSubmitter;
import io.tidelog.broker.control.ControllerAccess;
import io.tidelog.broker.control.Decision;
import io.tidelog.broker.network.KafkaRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.DuplicateResourceException;
import org.apache.kafka.common.errors.ResourceNotFoundException;
import org.apache.kafka.common.errors.UnacceptableCredentialException;
import org.apache.kafka.common.errors.UnsupportedSaslMechanismException;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialDeletion;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData.AlterUserScramCredentialsResult;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.metadata.UserScramCredentialRecord;
import org.apache.kafka.common.requests.AlterUserScramCredentialsRequest;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DescribeUserScramCredentialsRequest;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.metadata.ScramCredentialData;

/** Answers DescribeUserScramCredentials and AlterUserScramCredentials. */
final class CredentialHandlers {
  private static final int MAX_ITERATIONS = 16_384;

  private final Credentials credentials;
  private final ControllerAccess controller;
  private final boolean hasClusterSecret;

  CredentialHandlers(
      Credentials credentials, ControllerAccess controller, boolean hasClusterSecret) {
    this.hasClusterSecret = hasClusterSecret;
    this.credentials = credentials;
    this.controller = controller;
  }

  CompletableFuture<DescribeUserScramCredentialsResponseData> describeCredentials(
      KafkaRequest request) {
    return CompletableFuture.completedFuture(
        credentials
            .getImage()
            .describe(request.getBody(DescribeUserScramCredentialsRequest.class).data()));
  }

  CompletableFuture<AlterUserScramCredentialsResponseData> alterCredentials(KafkaRequest request) {
    AlterUserScramCredentialsRequestData data =
        request.getBody(AlterUserScramCredentialsRequest.class).data();
    ChangeSubmitter submitter = controller.createSubmitter(request);
    return submitter
        .submitChange(
            ControllerAccess.DEFAULT_TIMEOUT_MS,
            view -> applyAlterations(data, Credentials.FORMAT.readRecords(view.entries())))
        .thenCompose(
            response ->
                submitter
                    .awaitAllViews(ControllerAccess.DEFAULT_TIMEOUT_MS)
                    .thenApply(_ -> response));
  }

  /** The alterations of one user take effect together or not at all. */
  private Decision<AlterUserScramCredentialsResponseData> applyAlterations(
      AlterUserScramCredentialsRequestData data, List<UserScramCredentialRecord> existing) {
    Set<UserScramCredentialRecord> existingIdentities =
        existing.stream().map(Credentials.FORMAT.getIdentity()).collect(Collectors.toSet());
    Set<UserScramCredentialRecord> altered = new HashSet<>();
    Map<String, ApiError> errorsByUser = new LinkedHashMap<>();
    BiConsumer<String, Runnable> applyAlteration =
        (user, alteration) -> {
          errorsByUser.putIfAbsent(user, ApiError.NONE);
          try {
            alteration.run();
          } catch (ApiException e) {
            errorsByUser.put(user, ApiError.fromThrowable(e));
          }
        };
    List<UserScramCredentialRecord> removals = new ArrayList<>();
    // Their removal changes nothing, but conflicts with a delayed creation.
    List<UserScramCredentialRecord> absentIdentities = new ArrayList<>();
    for (ScramCredentialDeletion deletion : data.deletions()) {
      applyAlteration.accept(
          deletion.name(),
          () -> {
            UserScramCredentialRecord identity =
                validateIdentity(deletion.name(), deletion.mechanism(), altered);
            if (!existingIdentities.contains(identity)) {
              absentIdentities.add(identity);
              throw new ResourceNotFoundException(
                  "Attempt to delete a user credential that does not exist");
            }
            removals.add(identity);
          });
    }
    List<UserScramCredentialRecord> updates = new ArrayList<>();
    for (ScramCredentialUpsertion upsertion : data.upsertions()) {
      applyAlteration.accept(
          upsertion.name(),
          () -> {
            UserScramCredentialRecord identity =
                validateIdentity(upsertion.name(), upsertion.mechanism(), altered);
            // The change of an existing password is a revocation, which must stay possible.
            if (!hasClusterSecret && !existingIdentities.contains(identity)) {
              throw new UnacceptableCredentialException(
                  "A new credential needs cluster.secret, without which the backups in the bucket would have it unencrypted");
            }
            updates.add(toRecord(upsertion));
          });
    }
    Predicate<UserScramCredentialRecord> isRefused =
        record -> requireNonNull(errorsByUser.get(record.name())).isFailure();
    updates.removeIf(isRefused);
    removals.removeIf(isRefused);
    removals.addAll(absentIdentities);
    return EntryStore.createDecision(
        Credentials.FORMAT, updates, removals, buildResponse(errorsByUser));
  }

  private UserScramCredentialRecord validateIdentity(
      String user, byte mechanism, Set<UserScramCredentialRecord> altered) {
    if (user.isEmpty()) {
      throw new UnacceptableCredentialException("The user name must not be empty");
    }
    if (credentials.isDefinedBySettings(user)) {
      throw new UnacceptableCredentialException(
          "The setting " + SecuritySettings.ADMIN_PASSWORD.key() + " defines the user " + user);
    }
    if (ScramMechanism.fromType(mechanism) == ScramMechanism.UNKNOWN) {
      throw new UnsupportedSaslMechanismException("Unknown SCRAM mechanism " + mechanism);
    }
    var identity = new UserScramCredentialRecord().setName(user).setMechanism(mechanism);
    if (!altered.add(identity)) {
      throw new DuplicateResourceException(
          "A user credential cannot be altered twice in the same request");
    }
    return identity;
  }

  private static UserScramCredentialRecord toRecord(ScramCredentialUpsertion upsertion) {
    if (upsertion.iterations() < Credentials.MIN_ITERATIONS
        || upsertion.iterations() > MAX_ITERATIONS) {
      throw new UnacceptableCredentialException(
          "iterations="
              + upsertion.iterations()
              + " is outside "
              + Credentials.MIN_ITERATIONS
              + " to "
              + MAX_ITERATIONS);
    }
    if (upsertion.salt().length == 0 || upsertion.saltedPassword().length == 0) {
      throw new UnacceptableCredentialException(
          "The salt and the salted password must not be empty");
    }
    ScramMechanism mechanism = ScramMechanism.fromType(upsertion.mechanism());
    ScramCredential credential =
        Credentials.createFormatter(mechanism)
            .generateCredential(
                upsertion.salt(), upsertion.saltedPassword(), upsertion.iterations());
    return new ScramCredentialData(
            credential.salt(),
            credential.storedKey(),
            credential.serverKey(),
            credential.iterations())
        .toRecord(upsertion.name(), mechanism);
  }

  private static AlterUserScramCredentialsResponseData buildResponse(
      Map<String, ApiError> errorsByUser) {
    var response = new AlterUserScramCredentialsResponseData();
    errorsByUser.forEach(
        (user, error) -> {
          response
              .results()
              .add(
                  new AlterUserScramCredentialsResult()
                      .setUser(user)
                      .setErrorCode(error.error().code())
                      .setErrorMessage(error.message()));
        });
    return response;
  }
}
