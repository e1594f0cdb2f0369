package io.tidelog.emulator.object;

import static io.tidelog.cloud.s3.ObjectServiceAdmin.FAULT_PATH;
import static io.tidelog.cloud.s3.ObjectServiceAdmin.USAGE_CODEC;
import static io.tidelog.cloud.s3.ObjectServiceAdmin.USAGE_PATH;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidelog.cloud.object.ObjectStoreSettings;
import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.cloud.s3.ObjectUsage;
import io.tidelog.cloud.s3.S3Clients;
import io.tidelog.common.settings.Settings;
import io.tidelog.emulator.object.SignatureVerifier.SignatureChain;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** Authenticates and routes the requests of a connection. Thread-safe. */
final class S3Endpoint {
  /** Bucket names cannot contain an underscore, so these paths are not S3's. */
  private static final Logger LOG = LoggerFactory.getLogger(S3Endpoint.class);

  private final String bucketName;
  private final @Nullable SignatureVerifier verifier;
  private final CloudModel model;
  private final ObjectOperations operations;
  private final Bucket bucket;
  private final CostMeter meter;

  S3Endpoint(Settings settings, Bucket bucket, CostMeter meter) {
    bucketName = settings.getValue(ObjectStoreSettings.BUCKET);
    AwsBasicCredentials keys = S3Clients.readAccessKeys(settings);
    verifier =
        keys == null
            ? null
            : new SignatureVerifier(keys, settings.getValue(ObjectStoreSettings.REGION));
    model = new CloudModel(settings);
    operations = new ObjectOperations(bucket, model, meter);
    this.bucket = bucket;
    this.meter = meter;
  }

  ObjectUsage getUsage() {
    return meter.getUsage(bucket.getObjectCount(), bucket.getStoredBytes());
  }

  /** Serves requests until the connection closes, which {@link ClosedChannelException} signals. */
  void serveConnection(HttpConnection connection) {
    try (connection) {
      while (true) {
        HttpRequest request = connection.readRequest();
        try {
          routeRequest(S3Request.parseRequest(request), connection);
        } catch (S3Error error) {
          sendError(connection, error);
        } catch (ClosedChannelException e) {
          throw e;
        } catch (IOException e) {
          LOG.warn("{} request failed on the disk", request.method(), e);
          sendError(connection, new S3Error(500, "InternalError", "The disk failed or is full"));
        }
      }
    } catch (IOException | InterruptedException e) {
      LOG.trace("Connection closed", e);
    }
  }

  private static void sendError(HttpConnection connection, S3Error error) throws IOException {
    if (connection.hasStartedResponse()) {
      throw new ClosedChannelException();
    }
    connection.sendXml(error.getStatus(), S3Xml.formatError(error));
  }

  private void routeRequest(S3Request request, HttpConnection connection)
      throws IOException, InterruptedException {
    SignatureChain signatures =
        verifier == null ? null : verifier.verifyRequest(request, Instant.now());
    if (request.path().equals(USAGE_PATH) && request.method().equals("GET")) {
      connection.sendResponse(
          HttpResponseStatus.OK, new DefaultHttpHeaders(), USAGE_CODEC.encodeValue(getUsage()));
      return;
    }
    if (request.path().equals(FAULT_PATH) && request.method().equals("PUT")) {
      setFaultProbability(request);
      connection.sendEmptyResponse(HttpResponseStatus.OK);
      return;
    }
    if (!request.getBucket().equals(bucketName)) {
      throw new S3Error(404, "NoSuchBucket", "The bucket does not exist; check object.bucket");
    }
    model.checkAvailability();
    if (model.drawFault(ObjectFault.TIMEOUT)) {
      connection.waitForDisconnect();
    }
    if (request.getKey().isEmpty()) {
      routeBucketRequest(request, signatures, connection);
    } else {
      routeObjectRequest(request, signatures, connection);
    }
  }

  private void routeBucketRequest(
      S3Request request, @Nullable SignatureChain signatures, HttpConnection connection)
      throws IOException, InterruptedException {
    if (request.method().equals("GET") && request.getParameter("list-type", "").equals("2")) {
      operations.listObjects(request, connection);
    } else if (request.method().equals("POST") && request.parameters().containsKey("delete")) {
      operations.deleteObjects(new RequestPayload(request, connection, signatures), connection);
    } else if (request.method().equals("HEAD")) {
      connection.sendEmptyResponse(HttpResponseStatus.OK);
    } else {
      throw S3Error.ofNotImplemented("this bucket operation");
    }
  }

  private void routeObjectRequest(
      S3Request request, @Nullable SignatureChain signatures, HttpConnection connection)
      throws IOException, InterruptedException {
    // A subresource, such as ?uploadId or ?tagging, must not be mistaken for the object itself.
    if (!Set.of("x-id").containsAll(request.parameters().keySet())
        || request.headers().contains("x-amz-copy-source")) {
      throw S3Error.ofNotImplemented("multipart uploads, copies or object subresources");
    }
    switch (request.method()) {
      case "GET", "HEAD" -> operations.getObject(request, connection);
      case "PUT" ->
          operations.putObject(
              request, new RequestPayload(request, connection, signatures), connection);
      case "DELETE" -> operations.deleteObject(request, connection);
      default ->
          throw new S3Error(405, "MethodNotAllowed", "An object accepts GET, HEAD, PUT and DELETE");
    }
  }

  private void setFaultProbability(S3Request request) {
    try {
      model.setFaultProbability(
          ObjectFault.valueOf(request.getParameter("fault", "")),
          Double.parseDouble(request.getParameter("probability", "")));
    } catch (IllegalArgumentException e) {
      throw S3Error.ofInvalidRequest(
          "Expected a probability and a fault among " + Arrays.toString(ObjectFault.values()));
    }
  }
}
