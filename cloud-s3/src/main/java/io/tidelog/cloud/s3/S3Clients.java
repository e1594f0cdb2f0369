package io.tidelog.cloud.s3;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;

/** Creates the AWS SDK's clients from the settings. The constructor validates them. */
public final class S3Clients {
  private final List<URI> endpoints;
  private final Region region;
  private final AwsCredentialsProvider credentials;
  private final Duration timeout;
  private final Map<String, List<String>> commonHeaders;
  private final TrustManager @Nullable [] trustManagers;

  public S3Clients(Settings settings) {
    endpoints = settings.getValue(ObjectStoreSettings.ENDPOINTS);
    if (endpoints.isEmpty()) {
      throw new ConfigurationException("Setting object.endpoints must list at least one URL");
    }
    region = Region.of(settings.getValue(ObjectStoreSettings.REGION));
    credentials = createCredentials(settings);
    timeout = Duration.ofMillis(settings.getValue(ObjectStoreSettings.TIMEOUT_MS));
    String owner = settings.getValue(ObjectStoreSettings.BUCKET_OWNER);
    commonHeaders =
        owner.isEmpty() ? Map.of() : Map.of("x-amz-expected-bucket-owner", List.of(owner));
    String certificateFile = settings.getValue(ObjectStoreSettings.TLS_TRUST_FILE);
    trustManagers = certificateFile.isEmpty() ? null : loadTrustManagers(Path.of(certificateFile));
  }

  public List<URI> getEndpoints() {
    return endpoints;
  }

  public Region getRegion() {
    return region;
  }

  public AwsCredentialsProvider getCredentials() {
    return credentials;
  }

  /** Returns the signed headers of every request. */
  Map<String, List<String>> getCommonHeaders() {
    return commonHeaders;
  }

  Duration getTimeout() {
    return timeout;
  }

  /**
   * Returns the index of the endpoint that stores {@code key}. Stored data depends on this hash.
   */
  int getEndpointIndex(String key) {
    var checksum = new CRC32C();
    checksum.update(key.getBytes(StandardCharsets.UTF_8));
    // A CRC is linear in the key's bits; the multiplication spreads keys that differ in a counter.
    return (int) (((checksum.getValue() * 0x9E3779B97F4A7C15L) >>> 32) % endpoints.size());
  }

  /** Returns a new connection pool, which the caller closes. */
  public SdkHttpClient createHttpClient(int maxConnectionCount) {
    var builder =
        Apache5HttpClient.builder()
            .maxConnections(maxConnectionCount)
            .connectionTimeout(timeout)
            .connectionAcquisitionTimeout(timeout)
            .socketTimeout(timeout)
            .tcpKeepAlive(true)
            // S3 closes a connection after about 20 idle seconds.
            .connectionMaxIdleTime(Duration.ofSeconds(15))
            .useIdleConnectionReaper(false);
    TrustManager[] configuredManagers = trustManagers;
    if (configuredManagers != null) {
      builder.tlsTrustManagersProvider(() -> configuredManagers);
    }
    return builder.build();
  }

  /** Returns a client context that verifies the server's certificate and host name. */
  SslContext createTlsContext() {
    var builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    try {
      return (trustManagers == null ? builder : builder.trustManager(trustManagers[0])).build();
    } catch (SSLException e) {
      throw new ConfigurationException("Cannot initialize TLS for object.endpoints: " + e);
    }
  }

  /** Returns a client that makes one attempt per call, for listings and deletions. */
  S3Client createS3Client(URI endpoint, SdkHttpClient httpClient) {
    return S3Client.builder()
        .endpointOverride(endpoint)
        .region(region)
        .credentialsProvider(credentials)
        .httpClient(httpClient)
        .defaultsMode(DefaultsMode.LEGACY)
        .forcePathStyle(true)
        .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)

        // Older S3 implementations require Content-MD5 on DeleteObjects.
        .addPlugin(LegacyMd5Plugin.create())
        .overrideConfiguration(
            override ->
                override
                    .headers(commonHeaders)
                    .retryStrategy(AwsRetryStrategy.doNotRetry())
                    .defaultProfileFile(ProfileFile.aggregator().build()))
        .build();
  }

  private static AwsCredentialsProvider createCredentials(Settings settings) {
    if (settings.getValue(ObjectStoreSettings.SDK_CREDENTIALS)) {
      return DefaultCredentialsProvider.builder().asyncCredentialUpdateEnabled(true).build();
    }
    AwsBasicCredentials keys = readAccessKeys(settings);
    return keys == null
        ? AnonymousCredentialsProvider.create()
        : StaticCredentialsProvider.create(keys);
  }

  /** Returns the configured key pair, or null if both keys are empty. */
  public static @Nullable AwsBasicCredentials readAccessKeys(Settings settings) {
    String accessKey = settings.getValue(ObjectStoreSettings.ACCESS_KEY);
    String secretKey = settings.getValue(ObjectStoreSettings.SECRET_KEY);
    if (accessKey.isEmpty() != secretKey.isEmpty()) {
      throw new ConfigurationException(
          "Settings object.access.key and object.secret.key must be set together");
    }
    return accessKey.isEmpty() ? null : AwsBasicCredentials.create(accessKey, secretKey);
  }

  private static TrustManager[] loadTrustManagers(Path certificateFile) {
    try (InputStream input = Files.newInputStream(certificateFile)) {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trustStore.setCertificateEntry("certificate-" + trustStore.size(), certificate);
      }
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(trustStore);
      return factory.getTrustManagers();
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigurationException(
          "Invalid setting object.tls.trust.file=" + certificateFile + ": " + e);
    }
  }
}
