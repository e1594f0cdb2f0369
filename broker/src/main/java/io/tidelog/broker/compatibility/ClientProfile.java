package io.tidelog.broker.compatibility;

import java.util.EnumSet;
import java.util.Objects;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * The traits of one connection's client. Immutable: each {@code with} method returns the profile
 * after one more observation. Code outside this package tests traits, never a library's name.
 */
public final class ClientProfile {
  private static final short NO_VERSION = -1;

  /** Bounds the size of a fingerprint and the time in which its text is matched. */
  private static final int MAX_SOFTWARE_TEXT_LENGTH = 256;

  /** The profile of a connection that has sent nothing. */
  public static final ClientProfile UNKNOWN =
      new ClientProfile(
          new ClientFingerprint(
              NO_VERSION,
              ClientInformation.UNKNOWN_NAME_OR_VERSION,
              ClientInformation.UNKNOWN_NAME_OR_VERSION,
              "",
              NO_VERSION,
              NO_VERSION));

  private final ClientFingerprint fingerprint;
  private final EnumSet<ClientTrait> traits;

  /** Matches text, so a peer should keep the result for the origin's later requests. */
  public ClientProfile(ClientFingerprint fingerprint) {
    this.fingerprint = fingerprint;
    traits = ClientLibraries.findConnectionTraits(fingerprint);
  }

  public ClientFingerprint getFingerprint() {
    return fingerprint;
  }

  public ClientInformation getInformation() {
    return new ClientInformation(fingerprint.softwareName(), fingerprint.softwareVersion());
  }

  /** Tests a trait that does not depend on the request. */
  public boolean hasTrait(ClientTrait trait) {
    return traits.contains(trait);
  }

  /** Also tests the traits that the request with {@code header} reveals. */
  public boolean hasTrait(ClientTrait trait, RequestHeader header) {
    return hasTrait(trait) || ClientLibraries.hasRequestTrait(fingerprint, trait, header);
  }

  /**
   * Tests a trait that one partition of a Fetch request without session or leader epoch reveals.
   */
  public boolean hasSessionlessFetchTrait(
      ClientTrait trait, short fetchVersion, boolean hasLogStartOffset) {
    return ClientLibraries.hasSessionlessFetchTrait(
        fingerprint, trait, fetchVersion, hasLogStartOffset);
  }

  /** Adds a valid ApiVersions request. */
  public ClientProfile withHandshake(short version, String softwareName, String softwareVersion) {
    return new ClientProfile(
        new ClientFingerprint(
            version,
            truncateText(softwareName),
            truncateText(softwareVersion),
            fingerprint.defaultClientId(),
            fingerprint.metadataVersion(),
            fingerprint.nonIdempotentProduceVersion()));
  }

  /** Returns this profile if {@code header} reveals nothing new. */
  public ClientProfile withRequestHeader(RequestHeader header) {
    String defaultClientId =
        Objects.requireNonNullElse(
            ClientLibraries.findDefaultClientId(header.clientId()), fingerprint.defaultClientId());
    short metadataVersion =
        header.apiKey() == ApiKeys.METADATA ? header.apiVersion() : fingerprint.metadataVersion();
    return defaultClientId.equals(fingerprint.defaultClientId())
            && metadataVersion == fingerprint.metadataVersion()
        ? this
        : withRequests(defaultClientId, metadataVersion, fingerprint.nonIdempotentProduceVersion());
  }

  /** Adds the connection's first valid Produce request, which had no producer id. */
  public ClientProfile withNonIdempotentProduce(short version) {
    return withRequests(fingerprint.defaultClientId(), fingerprint.metadataVersion(), version);
  }

  private ClientProfile withRequests(
      String defaultClientId, short metadataVersion, short nonIdempotentProduceVersion) {
    return new ClientProfile(
        new ClientFingerprint(
            fingerprint.apiVersionsVersion(),
            fingerprint.softwareName(),
            fingerprint.softwareVersion(),
            defaultClientId,
            metadataVersion,
            nonIdempotentProduceVersion));
  }

  private static String truncateText(String text) {
    return text.substring(0, Math.min(text.length(), MAX_SOFTWARE_TEXT_LENGTH));
  }
}
