package io.tidelog.emulator.object;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cloud.s3.S3Clients;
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
  private final S3Clients clients;
  private final SdkHttpClient httpClient;

  public ObjectServiceAdmin(Settings settings) {
    clients = new S3Clients(settings);
    httpClient = clients.createHttpClient(clients.getEndpoints().size());
  }

  /** Returns the sum over all nodes. */
  public ObjectUsage getUsage() {
    return clients.getEndpoints().stream()
        .map(
            endpoint ->
                S3Endpoint.USAGE_CODEC.decodeValue(
                    sendRequest(SdkHttpMethod.GET, endpoint.resolve(S3Endpoint.USAGE_PATH))))
        .reduce(ObjectUsage.ZERO, ObjectUsage::addUsage);
  }

  /** Sets the share of requests, from 0 to 1, that have {@code fault} until the node restarts. */
  public void setFaultProbability(ObjectFault fault, double probability) {
    for (URI endpoint : clients.getEndpoints()) {
      sendRequest(
          SdkHttpMethod.PUT,
          endpoint.resolve(
              S3Endpoint.FAULT_PATH + "?fault=" + fault + "&probability=" + probability));
    }
  }

  @Override
  public void close() {
    httpClient.close();
  }

  @CanIgnoreReturnValue
  private byte[] sendRequest(SdkHttpMethod method, URI uri) {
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
    try {
      HttpExecuteResponse response =
          httpClient.prepareRequest(HttpExecuteRequest.builder().request(signed).build()).call();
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
