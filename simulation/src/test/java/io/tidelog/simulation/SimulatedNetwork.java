package io.tidelog.simulation;

import io.tidelog.common.ManualScheduler;
import io.tidelog.common.Scheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Calls between processes. Messages are reordered, and can be held in one direction or lost. */
final class SimulatedNetwork {
  private record Link(String senderName, String receiverName) {}

  private static final long MAX_DELAY_NS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final long MAX_LATE_DELIVERY_MS = 5_000;

  private final ManualScheduler scheduler;
  private final RandomGenerator random;
  private final Trace trace;
  private final Map<Link, List<Runnable>> heldMessagesByLink = new LinkedHashMap<>();
  private final Map<Link, Long> lastDeliveryTimesByLink = new LinkedHashMap<>();
  private double lossProbability;

  SimulatedNetwork(ManualScheduler scheduler, RandomGenerator random, Trace trace) {
    this.scheduler = scheduler;
    this.random = random;
    this.trace = trace;
  }

  /** Sets the probability that a call fails: unsent, executed, or executed seconds later. */
  void setLossProbability(double probability) {
    lossProbability = probability;
  }

  /** Holds the messages of one direction, as TCP does, until {@link #unblockLink}. */
  void blockLink(String senderName, String receiverName) {
    heldMessagesByLink.putIfAbsent(new Link(senderName, receiverName), new ArrayList<>());
  }

  void unblockLink(String senderName, String receiverName) {
    var link = new Link(senderName, receiverName);
    List<Runnable> messages = heldMessagesByLink.remove(link);
    if (messages != null) {
      messages.forEach(message -> sendMessage(link, message));
    }
  }

  /** Runs {@code handler} in {@code server}. The result completes in a task of {@code client}. */
  <T> CompletableFuture<T> callProcess(
      SimulatedProcess client,
      SimulatedProcess server,
      long timeoutMs,
      Supplier<CompletableFuture<T>> handler) {
    var result = new CompletableFuture<T>();
    Scheduler.Timer timer =
        client.scheduleMs(
            timeoutMs,
            () -> result.completeExceptionally(new TimeoutException("timeoutMs=" + timeoutMs)));
    var response = new CompletableFuture<T>();
    var responseLink = new Link(server.getNodeName(), client.getNodeName());
    var _ =
        response.whenComplete(
            (value, error) -> {
              server.getIncomingCalls().removeIf(CompletableFuture::isDone);
              sendMessage(
                  responseLink,
                  () ->
                      client.execute(
                          () -> {
                            timer.cancelTask();
                            completeFuture(result, value, error);
                          }));
            });
    Runnable request =
        () ->
            sendMessage(
                new Link(client.getNodeName(), server.getNodeName()),
                () -> deliverRequest(server, handler, response));
    if (lossProbability > 0 && random.nextDouble() < lossProbability) {
      loseCall(request, response);
    } else {
      request.run();
    }
    return result;
  }

  private void loseCall(Runnable request, CompletableFuture<?> response) {
    response.completeExceptionally(new IOException("Connection lost"));
    switch (random.nextInt(3)) {
      case 0 -> trace.countPath("network.lost_request");
      case 1 -> {
        trace.countPath("network.lost_response");
        request.run();
      }
      default -> {
        trace.countPath("network.late_request");
        scheduler.scheduleMs(random.nextLong(MAX_LATE_DELIVERY_MS), request);
      }
    }
  }

  private <T> void deliverRequest(
      SimulatedProcess server,
      Supplier<CompletableFuture<T>> handler,
      CompletableFuture<T> response) {
    if (server.refusesConnections()) {
      response.completeExceptionally(new IOException("Connection refused"));
      return;
    }
    server.getIncomingCalls().add(response);
    server.execute(
        () ->
            server.onCompletion(
                handler.get(),
                response::complete,
                error -> {
                  trace.checkError(error.toString());
                  response.completeExceptionally(new IOException(error.toString()));
                }));
  }

  private static <T> void completeFuture(CompletableFuture<T> future, T value, Throwable error) {
    if (error == null) {
      future.complete(value);
    } else {
      future.completeExceptionally(error);
    }
  }

  private void sendMessage(Link link, Runnable delivery) {
    List<Runnable> held = heldMessagesByLink.isEmpty() ? null : heldMessagesByLink.get(link);
    if (held == null) {
      long timeNs = scheduler.getTimeNs() + random.nextLong(MAX_DELAY_NS);
      // Most messages share a connection with the previous one, and stay behind it.
      if (random.nextInt(20) > 0) {
        timeNs = lastDeliveryTimesByLink.merge(link, timeNs, Math::max);
      }
      scheduler.scheduleNs(timeNs - scheduler.getTimeNs(), delivery);
    } else {
      held.add(delivery);
    }
  }
}
