package io.tidelog.tools.bench.control;

import io.tidelog.cli.admin.OperationException;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;

/**
 * Times full Metadata requests that many connections send at once, as after a move. Parsing every
 * response would saturate the client, so each broker's is parsed once and the others must have the
 * same size.
 */
final class MetadataScenario {
  private static final short VERSION = 12;
  private static final int ROUND_COUNT = 3;
  private static final int READER_COUNT = 8;
  private static final int TIMEOUT_MS = 300_000;
  private static final RequestHeader HEADER =
      new RequestHeader(ApiKeys.METADATA, VERSION, "control-bench", 0);

  private MetadataScenario() {}

  static void measureRefreshes(ControlRun run) {
    List<Node> brokers;
    try (Admin admin = Admin.create(run.cluster().getConfig())) {
      brokers =
          List.copyOf(
              run.cluster()
                  .startStep("Listing brokers")
                  .retryCall(() -> admin.describeCluster().nodes()));
    }
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < run.options().metadataClientCount; index++) {
        Node broker = brokers.get(index % brokers.size());
        sockets.add(new Socket(broker.host(), broker.port()));
        sockets.getLast().setSoTimeout(TIMEOUT_MS);
        sockets.getLast().setTcpNoDelay(true);
      }
      int[] sizesBytes =
          sockets.stream()
              .limit(brokers.size())
              .mapToInt(socket -> verifyResponse(run, socket))
              .toArray();
      for (int round = 1; round <= ROUND_COUNT; round++) {
        run.measureStep(
            "Full Metadata on all connections, round " + round,
            () -> {
              sockets.forEach(MetadataScenario::sendRequest);
              ControlRun.runConcurrently(
                  READER_COUNT, reader -> receiveResponses(sockets, reader, sizesBytes));
            });
      }
    } catch (IOException | UncheckedIOException e) {
      throw new OperationException("A Metadata connection failed: " + e, e);
    } finally {
      sockets.forEach(socket -> Utils.closeQuietly(socket, "Metadata connection"));
    }
  }

  /** Verifies that one response has every partition of the run, and returns its size. */
  private static int verifyResponse(ControlRun run, Socket socket) {
    sendRequest(socket);
    try {
      var input = new DataInputStream(socket.getInputStream());
      byte[] frame = input.readNBytes(input.readInt());
      var response =
          (MetadataResponse) AbstractResponse.parseResponse(ByteBuffer.wrap(frame), HEADER);
      ControlRun.verifyResult(
          "count of partitions with a leader",
          (long) run.options().partitionCount,
          response.data().topics().stream()
              .filter(topic -> topic.name().startsWith(run.prefix() + "-0"))
              .flatMap(topic -> topic.partitions().stream())
              .filter(partition -> partition.leaderId() >= 0)
              .count());
      return frame.length;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void sendRequest(Socket socket) {
    ByteBuffer body =
        MetadataRequest.Builder.allTopics().build(VERSION).serializeWithHeader(HEADER);
    ByteBuffer frame =
        ByteBuffer.allocate(Integer.BYTES + body.remaining()).putInt(body.remaining()).put(body);
    try {
      socket.getOutputStream().write(frame.array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void receiveResponses(List<Socket> sockets, int reader, int[] sizesBytes) {
    for (int index = reader; index < sockets.size(); index += READER_COUNT) {
      try {
        var input = new DataInputStream(sockets.get(index).getInputStream());
        int sizeBytes = input.readInt();
        ControlRun.verifyResult("Metadata size", sizesBytes[index % sizesBytes.length], sizeBytes);
        input.skipNBytes(sizeBytes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
