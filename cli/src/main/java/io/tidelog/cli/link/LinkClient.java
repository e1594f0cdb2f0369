package io.tidelog.cli.link;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoopGroup;
import io.tidelog.broker.link.LinkProtocol;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.ProgressReporter;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.common.settings.Settings;
import io.tidelog.link.control.LinkException;
import io.tidelog.link.control.LinkManager;
import io.tidelog.link.control.LinkRequest;
import io.tidelog.link.control.LinkResponse;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.LinkEntries;
import io.tidelog.metadata.protocol.AuditCommand;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcException;
import io.tidelog.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Sends requests to the broker that manages the links. Failures are OperationExceptions. */
final class LinkClient implements AutoCloseable {
  /** Covers a takeover of the manager. */
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(5);
  private static final long POLL_INTERVAL_MS = 500;

  private final EventLoopGroup group = Transport.createGroup("link", 1);
  private final ClusterAdmin admin;
  private final RpcClient client;

  LinkClient(Settings settings) {
    admin = new ClusterAdmin(settings);
    client = new RpcClient(group.next(), settings);
  }

  Link getLink(String name) {
    Link link = LinkEntries.findLink(admin.fetchView().entries(), name);
    if (link == null) {
      throw new OperationException("The cluster has no link '" + name + "'.");
    }
    return link;
  }

  /**
   * Repeats {@code request} until it is done, and passes each reason to wait to {@code progress}.
   */
  LinkResponse sendRequest(LinkRequest request, Duration timeout, Consumer<String> progress) {
    if (!(request instanceof LinkRequest.Describe)) {
      // The link's manager submits the resulting commands in its own name.
      var change =
          new AuditEvent.Change(
              "Request link operation",
              "link " + request.name(),
              null,
              request.getClass().getSimpleName());
      var _ =
          admin
              .getClient()
              .submitCommand(
                  new AuditCommand.RecordEvents(
                      List.of(
                          new AuditEvent(
                              AuditEvent.Category.CHANGE, ClusterAdmin.COMMAND_LINE_USER, change))),
                  ClusterAdmin.COMMAND_LINE_USER);
    }
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    var reporter = new ProgressReporter(progress);
    while (true) {
      LinkResponse response = callManager(request);
      String message =
          response.lines().stream()
              .map(TextFormats::escapeControls)
              .collect(Collectors.joining("\n"));
      switch (response.outcome()) {
        case DONE -> {
          return response;
        }
        case REFUSED -> throw new OperationException(message);
        case RETRY -> {
          if (System.nanoTime() - deadlineNs > 0) {
            throw new OperationException(
                "Timed out after %d s. %s".formatted(timeout.toSeconds(), message));
          }
          reporter.reportLine("Waiting: " + message);
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MS));
        }
      }
    }
  }

  @Override
  public void close() {
    client.close();
    admin.close();
    Transport.closeGroup(group);
  }

  /** Stops waiting once another broker is the manager. */
  private LinkResponse callManager(LinkRequest request) {
    Broker manager = LinkManager.selectManager(admin.fetchView());
    if (manager == null) {
      return createRetry("The cluster has no active broker.");
    }
    CompletableFuture<LinkResponse> call =
        client.callMethod(
            manager.rpcAddress(), LinkProtocol.MANAGE_LINK, request, CALL_TIMEOUT.toMillis());
    while (true) {
      try {
        return call.copy().orTimeout(2, TimeUnit.SECONDS).join();
      } catch (CompletionException e) {
        Throwable cause = requireNonNull(e.getCause());
        if (RpcException.isUnknownMethod(cause)) {
          throw new OperationException(
              "Broker " + manager.brokerId() + " runs a release without links.");
        }
        if (cause instanceof RpcException failure) {
          String message =
              "Broker "
                  + manager.brokerId()
                  + " has not answered: "
                  + TextFormats.formatCause(cause);
          if (failure.getKind() == RpcException.Kind.REMOTE_ERROR) {
            throw new OperationException(message, cause);
          }
          return createRetry(message);
        }
        Broker current = LinkManager.selectManager(admin.fetchView());
        if (current == null || current.brokerEpoch() != manager.brokerEpoch()) {
          return createRetry("Broker " + manager.brokerId() + " no longer manages the links.");
        }
      }
    }
  }

  private static LinkResponse createRetry(String message) {
    return LinkResponse.createFailure(LinkException.createRetriable(message));
  }
}
