package io.tidelog.cloud.s3;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.settings.Settings;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

/**
 * Reads the cost meter of, and injects faults into, every node in {@code object.endpoints}. Calls
 * block, and throw {@link UncheckedIOException} if a node does not answer or refuses.
 */
public final class ObjectServiceAdmin implements AutoCloseable {
  /** The Server header of the object service's responses. */
  public static final String SERVER_NAME = "tidelog-object-service";

  private final String bucket;
  public static final String USAGE_PATH = "/_admin/v1/usage";
  public static final String FAULT_PATH = "/_admin/v1/fault";
  public static final RecordCodec<ObjectUsage> USAGE_CODEC = RecordCodec.of(ObjectUsage.class);

  private final S3Clients clients;
  private final SdkHttpClient httpClient;

  public ObjectServiceAdmin(Settings settings) {
    bucket = settings.getValue(ObjectStoreSettings.BUCKET);
    clients = new S3Clients(settings);
    httpClient = clients.createHttpClient(clients.getEndpoints().size());
  }

  /** Returns whether the other methods apply. It sends only S3's HeadBucket request. */
  public boolean isObjectService() {
    URI uri = clients.getEndpoints().getFirst().resolve("/" + bucket);
    try {
      return executeRequest(SdkHttpMethod.HEAD, uri)
          .httpResponse()
          .matchingHeaders("Server")
          .contains(SERVER_NAME);
    } catch (IOException e) {
      throw new UncheckedIOException("HEAD " + uri + " failed: " + e.getMessage(), e);
    }
  }

  /** Returns the sum over all nodes. */
  public ObjectUsage getUsage() {
    return clients.getEndpoints().stream()
        .map(
            endpoint ->
                USAGE_CODEC.decodeValue(
                    sendRequest(SdkHttpMethod.GET, endpoint.resolve(USAGE_PATH))))
        .reduce(ObjectUsage.ZERO, ObjectUsage::addUsage);
  }

  /** Sets the share of requests, from 0 to 1, that have {@code fault} until the node restarts. */
  public void setFaultProbability(ObjectFault fault, double probability) {
    for (URI endpoint : clients.getEndpoints()) {
      sendRequest(
          SdkHttpMethod.PUT,
          endpoint.resolve(FAULT_PATH + "?fault=" + fault + "&probability=" + probability));
    }
  }

  @Override
  public void close() {
    httpClient.close();
  }

  private HttpExecuteResponse executeRequest(SdkHttpMethod method, URI uri) throws IOException {
    AwsCredentials credentials = clients.getCredentials().resolveCredentials();
    SdkHttpRequest signed =
        AwsV4HttpSigner.create()
            .sign(
                request ->
                    request
                        .identity(credentials)
                        .request(SdkHttpRequest.builder().method(method).uri(uri).build())
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, clients.getRegion().id()))
            .request();
    // Nothing retries these requests, and a pooled connection would not survive a node's restart.
    SdkHttpRequest closing = signed.toBuilder().putHeader("Connection", "close").build();
    return httpClient.prepareRequest(HttpExecuteRequest.builder().request(closing).build()).call();
  }

  @CanIgnoreReturnValue
  private byte[] sendRequest(SdkHttpMethod method, URI uri) {
    try {
      HttpExecuteResponse response = executeRequest(method, uri);
      try (InputStream input =
          response
              .responseBody()
              .map(InputStream.class::cast)
              .orElseGet(InputStream::nullInputStream)) {
        byte[] body = input.readNBytes(4096);
        if (!response.httpResponse().isSuccessful()) {
          throw new IOException(
              "status "
                  + response.httpResponse().statusCode()
                  + ": "
                  + new String(body, StandardCharsets.UTF_8));
        }
        return body;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "Object service request " + method + " " + uri + " failed: " + e.getMessage(), e);
    }
  }
}
