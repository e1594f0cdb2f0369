package io.tidelog.emulator.object;

import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultFileRegion;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.emulator.object.CostMeter.Counter;
import io.tidelog.emulator.object.ObjectFile.Metadata;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The S3 operations. Each runs on its connection's thread, and blocks it for the modelled delays.
 */
final class ObjectOperations {
  private static final long MAX_OBJECT_BYTES = 5L << 30;
  private static final int MAX_DELETE_BODY_BYTES = 2 << 20;
  private static final int SEND_CHUNK_BYTES = 1 << 20;

  private final Bucket bucket;
  private final CloudModel model;
  private final CostMeter meter;

  ObjectOperations(Bucket bucket, CloudModel model, CostMeter meter) {
    this.bucket = bucket;
    this.model = model;
    this.meter = meter;
  }

  void putObject(S3Request request, RequestPayload payload, HttpConnection connection)
      throws IOException, InterruptedException {
    String key = request.getKey();
    long sizeBytes = payload.getDeclaredBytes(MAX_OBJECT_BYTES);
    model.admitWrites(1);
    meter.addCount(Counter.PUT_COUNT, 1);
    if (model.drawFault(ObjectFault.CORRUPT_PUT)) {
      payload.corruptByte(ThreadLocalRandom.current().nextLong(Math.max(1, sizeBytes)));
    }
    Path uploadFile = bucket.allocateUploadPath();
    try {
      long startTimeNs = System.nanoTime();
      Metadata metadata =
          ObjectFile.writeObject(
              uploadFile,
              key,
              payload,
              sizeBytes,
              receivedBytes -> model.waitForTransfer(startTimeNs, receivedBytes));
      model.waitForLatency();
      if (model.drawFault(ObjectFault.LATE_PUT)) {
        connection.close();
        model.waitForStall();
      }
      bucket.commitUpload(uploadFile, metadata, current -> checkPreconditions(request, current));
      meter.addCount(Counter.WRITTEN_BYTES, sizeBytes);
      drawLostResponse();
      HttpHeaders headers = createObjectHeaders(metadata);
      payload.getVerifiedChecksums().forEach(headers::set);
      connection.sendResponse(HttpResponseStatus.OK, headers, new byte[0]);
    } finally {
      Files.deleteIfExists(uploadFile);
    }
  }

  /** Serves GET and HEAD. */
  void getObject(S3Request request, HttpConnection connection)
      throws IOException, InterruptedException {
    model.admitRead();
    meter.addCount(Counter.GET_COUNT, 1);
    model.waitForLatency();
    drawLostResponse();
    Bucket.OpenObject object = bucket.openObject(request.getKey());
    try (FileChannel content = object.content()) {
      Metadata metadata = object.metadata();
      checkIfMatch(request, metadata);
      HttpHeaders headers =
          createObjectHeaders(metadata)
              .set("Content-Type", "application/octet-stream")
              .set("Accept-Ranges", "bytes")
              .set("Last-Modified", HttpConnection.formatDate(metadata.modifiedTimeMs()));
      ByteRange range = ByteRange.parseHeader(request.getHeader("range"), metadata.sizeBytes());
      if (range == null) {
        range = new ByteRange(0, metadata.sizeBytes());
        connection.startResponse(HttpResponseStatus.OK, headers, range.sizeBytes());
      } else {
        headers.set("Content-Range", range.formatHeader(metadata.sizeBytes()));
        connection.startResponse(HttpResponseStatus.PARTIAL_CONTENT, headers, range.sizeBytes());
      }
      if (request.method().equals("GET")) {
        sendContent(content, range, connection);
      }
      connection.finishResponse();
    }
  }

  private void sendContent(FileChannel content, ByteRange range, HttpConnection connection)
      throws IOException, InterruptedException {
    boolean truncated = model.drawFault(ObjectFault.TRUNCATED_BODY);
    boolean stalled = model.drawFault(ObjectFault.STALLED_BODY);
    boolean corrupt = model.drawFault(ObjectFault.CORRUPT_BODY);
    long sizeBytes = truncated || stalled ? range.sizeBytes() / 2 : range.sizeBytes();
    long startTimeNs = System.nanoTime();
    for (long sentBytes = 0; sentBytes < sizeBytes; sentBytes += SEND_CHUNK_BYTES) {
      int chunkBytes = (int) Math.min(SEND_CHUNK_BYTES, sizeBytes - sentBytes);
      model.waitForTransfer(startTimeNs, sentBytes + chunkBytes);
      meter.addCount(Counter.READ_BYTES, chunkBytes);
      if (corrupt || connection.isEncrypted()) {
        byte[] chunk = ObjectFile.readFully(content, range.position() + sentBytes, chunkBytes);
        if (corrupt) {
          chunk[chunkBytes / 2] ^= 1;
          corrupt = false;
        }
        connection.writeMessage(Unpooled.wrappedBuffer(chunk));
      } else {
        connection.writeMessage(
            new DefaultFileRegion(content, range.position() + sentBytes, chunkBytes) {
              // The file outlives the region.
              @Override
              protected void deallocate() {}
            });
      }
    }
    if (stalled) {
      connection.waitForDisconnect();
    }
    if (truncated) {
      throw new ClosedChannelException();
    }
  }

  void deleteObject(S3Request request, HttpConnection connection)
      throws IOException, InterruptedException {
    deleteKeys(List.of(request.getKey()), current -> checkIfMatch(request, current));
    connection.sendEmptyResponse(HttpResponseStatus.NO_CONTENT);
  }

  void deleteObjects(RequestPayload payload, HttpConnection connection)
      throws IOException, InterruptedException {
    if (!payload.hasChecksum()) {
      throw S3Error.ofInvalidRequest("DeleteObjects needs Content-MD5 or an x-amz-checksum header");
    }
    S3Xml.DeleteRequest request =
        S3Xml.parseDeleteRequest(payload.readAllBytes(MAX_DELETE_BODY_BYTES));
    deleteKeys(request.keys(), _ -> {});
    connection.sendXml(HttpResponseStatus.OK, S3Xml.formatDeleteResult(request));
  }

  private void deleteKeys(List<String> keys, Consumer<@Nullable Metadata> precondition)
      throws IOException, InterruptedException {
    model.admitWrites(keys.size());
    meter.addCount(Counter.DELETE_COUNT, 1);
    model.waitForLatency();
    bucket.deleteObjects(keys, precondition);
    drawLostResponse();
  }

  void listObjects(S3Request request, HttpConnection connection)
      throws IOException, InterruptedException {
    if (!request.getParameter("delimiter", "").isEmpty()) {
      throw S3Error.ofNotImplemented("the delimiter parameter");
    }
    int maxCount =
        (int)
            Math.min(
                S3Xml.MAX_KEY_COUNT,
                S3Request.parseCount("max-keys", request.getParameter("max-keys", "1000")));
    String token = request.getParameter("continuation-token", "");
    String startAfter =
        token.isEmpty()
            ? request.getParameter("start-after", "")
            : S3Xml.parseContinuationToken(token);
    model.admitRead();
    meter.addCount(Counter.LIST_COUNT, 1);
    model.waitForLatency();
    drawLostResponse();
    List<Metadata> objects =
        bucket.listObjects(request.getParameter("prefix", ""), startAfter, maxCount + 1);
    boolean truncated = maxCount > 0 && objects.size() > maxCount;
    connection.sendXml(
        HttpResponseStatus.OK,
        S3Xml.formatListing(
            request, objects.subList(0, Math.min(maxCount, objects.size())), truncated));
  }

  private void drawLostResponse() throws ClosedChannelException {
    if (model.drawFault(ObjectFault.LOST_RESPONSE)) {
      throw new ClosedChannelException();
    }
  }

  /**
   * As in a bucket encrypted with KMS, the ETag is not an MD5 hash, and clients do not check it.
   */
  private static HttpHeaders createObjectHeaders(Metadata metadata) {
    return new DefaultHttpHeaders()
        .set("ETag", metadata.etag())
        .set("x-amz-server-side-encryption", "aws:kms");
  }

  private static void checkPreconditions(S3Request request, @Nullable Metadata current) {
    checkIfMatch(request, current);
    if (current != null && request.getHeader("if-none-match").equals("*")) {
      throw new S3Error(412, "PreconditionFailed", "The key exists");
    }
  }

  private static void checkIfMatch(S3Request request, @Nullable Metadata current) {
    String expectedEtag = request.getHeader("if-match");
    if (expectedEtag.isEmpty()) {
      return;
    }
    if (current == null) {
      throw S3Error.ofMissingKey();
    }
    if (!expectedEtag.equals("*")
        && !expectedEtag.replace("\"", "").equals(current.etag().replace("\"", ""))) {
      throw new S3Error(412, "PreconditionFailed", "The ETag does not match If-Match");
    }
  }
}
