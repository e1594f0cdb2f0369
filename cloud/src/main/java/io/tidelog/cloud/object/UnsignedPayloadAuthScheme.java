package io.tidelog.cloud.object;

import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.scheme.AwsV4AuthScheme;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignRequest;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignedRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.identity.spi.IdentityProviders;

/**
 * SigV4 with {@code UNSIGNED-PAYLOAD} on {@code http} endpoints too. The SDK otherwise hashes each
 * body with SHA-256, which costs more than sending it. Objects carry their own CRC32C checksums.
 */
final class UnsignedPayloadAuthScheme implements AwsV4AuthScheme, AwsV4HttpSigner {
  private final AwsV4AuthScheme standardScheme = AwsV4AuthScheme.create();

  @Override
  public String schemeId() {
    return standardScheme.schemeId();
  }

  @Override
  public IdentityProvider<AwsCredentialsIdentity> identityProvider(IdentityProviders providers) {
    return standardScheme.identityProvider(providers);
  }

  @Override
  public AwsV4HttpSigner signer() {
    return this;
  }

  @Override
  public SignedRequest sign(SignRequest<? extends AwsCredentialsIdentity> request) {
    SdkHttpRequest original = request.request();
    // The signer covers the Host header, which omits the scheme's default port.
    int port = original.protocol().equals("http") && original.port() == 80 ? 443 : original.port();
    SignedRequest signed =
        standardScheme
            .signer()
            .sign(
                request.toBuilder()
                    .request(original.toBuilder().protocol("https").port(port).build())
                    .putProperty(PAYLOAD_SIGNING_ENABLED, false)
                    .build());
    return signed.toBuilder()
        .request(
            signed.request().toBuilder()
                .protocol(original.protocol())
                .port(original.port())
                .build())
        .build();
  }

  @Override
  public CompletableFuture<AsyncSignedRequest> signAsync(
      AsyncSignRequest<? extends AwsCredentialsIdentity> request) {
    return standardScheme.signer().signAsync(request);
  }
}
