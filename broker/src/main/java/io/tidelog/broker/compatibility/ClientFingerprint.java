package io.tidelog.broker.compatibility;

/**
 * What the requests of one connection reveal about its client library. A forwarded request carries
 * this record, from which the peer computes the same {@link ClientProfile}. A version is -1 until
 * the connection has sent such a request.
 *
 * @param defaultClientId a library's default {@code client.id}, or its suffix, if the connection
 *     used one, or empty
 * @param nonIdempotentProduceVersion the version of the first valid Produce request if it had no
 *     producer id
 */
public record ClientFingerprint(
    short apiVersionsVersion,
    String softwareName,
    String softwareVersion,
    String defaultClientId,
    short metadataVersion,
    short nonIdempotentProduceVersion) {}
