package io.tidelog.broker.network;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.tidelog.broker.limits.RateLimitedLogger;
import io.tidelog.broker.protocol.CostlyRequestException;
import io.tidelog.broker.protocol.MalformedRequestException;
import io.tidelog.broker.protocol.WireReader;
import io.tidelog.common.Completions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection: splits its bytes into requests, starts them in order and writes the
 * responses in order. Produce requests overlap each other; any other request runs alone. A request
 * that cannot start stays in the input, and little is read behind it until it has started. A close
 * cancels all requests but the complete Produce requests with acks=0, which no client retries.
 * Confined to the {@link NetworkLoop} that currently serves it, except where a method says
 * otherwise.
 */
public final class Connection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final RateLimitedLogger CLIENT_LOGGER = new RateLimitedLogger(LOG);

  /** The API key, the version and the correlation id. */
  private static final int MIN_REQUEST_BYTES = 8;

  /** Requests other than Produce become objects that are several times larger. */
  private static final int MAX_CONTROL_REQUEST_BYTES = 16 << 20;

  /** A larger request is received and processed on the isolation loop. */
  public static final int MAX_INLINE_REQUEST_BYTES = 2 << 20;

  /** How long after its last costly request a connection stays on the isolation loop. */
  private static final long ISOLATION_NS = TimeUnit.SECONDS.toNanos(5);

  /** Below this size of waiting input the socket is still read, so that arrival times are known. */
  private static final int READ_AHEAD_BYTES = 4 << 10;

  private static final int MAX_PENDING_WEIGHT = 4096;
  private static final int MAX_READS_PER_EVENT = 8;

  /** The cost of a request, beside about one nanosecond for each byte. */
  private static final int REQUEST_COST = 16_000;

  private static final long MEMORY_RETRY_NS = TimeUnit.MILLISECONDS.toNanos(5);

  /** How long one transfer may hold memory while other connections lack it. */
  private static final long SLOW_TRANSFER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private static final String REVOCATION_REASON = "its password or certificate is no longer valid";

  private final Channel channel;
  private final Map<ApiKeys, ApiEndpoint> endpoints;
  private final ListenerResources resources;
  private final RequestInput input;
  private final ResponseOutput output;
  private final boolean encrypted;
  private final ClientState client;

  private final Map<ApiKeys, RequestProcessor> processors = new LinkedHashMap<>(4);
  private final ArrayDeque<PendingResponse> pendingResponses = new ArrayDeque<>(8);
  private final ArrivalTimes arrivalTimes = new ArrivalTimes();
  private final AtomicBoolean wakeUpQueued = new AtomicBoolean();
  private final Runnable wakeUpTask = this::onWakeUp;
  private volatile NetworkLoop loop;
  private WakeUpTimer timer;

  /** Present once the pipeline has no other handler. */
  private @Nullable DirectSocket socket;

  private boolean reading = true;
  private boolean readsDeferred;
  private boolean autoRead = true;

  // The API of the last request, which is usually that of the next.
  private @Nullable ApiKeys lastApiKey;
  private @Nullable RequestProcessor lastProcessor;

  /** The loop to which the connection moves once its started requests are answered. */
  private @Nullable NetworkLoop targetLoop;

  /** Whether the connection has left one loop and has not yet joined the next. */
  private volatile boolean betweenLoops;

  /** An estimate of CPU time in nanoseconds, which halves with each {@link #checkTimeouts}. */
  private long recentCost;

  private int pendingWeight;
  private boolean closed;
  private volatile boolean inactive;

  /**
   * Whether a request has failed with an exception, after which the input must not be processed.
   */
  private boolean failed;

  /** Whether the requests that do not outlive the connection have been cancelled. */
  private boolean cancelled;

  /** Whether the channel has closed, and requests that outlive it remain. */
  private boolean finishing;

  /** The charge to {@code closedConnectionMemory}, beside that of the input. */
  private long finishingBytes;

  /** The reservation in {@code throttledShares}. */
  private long throttledBytes;

  private boolean activeSinceCheck = true;
  private long lastActiveNs;
  private boolean requestStartedSinceCheck = true;
  private long receiveStartNs;
  private boolean paused;
  private long resumeTimeNs;
  private long costlyRequestNs;

  Connection(
      Channel channel,
      ClientState client,
      Map<ApiKeys, ApiEndpoint> endpoints,
      ListenerResources resources,
      NetworkLoop loop) {
    this.loop = loop;
    encrypted = channel.pipeline().get(SslHandler.class) != null;
    this.channel = channel;
    this.client = client;
    this.endpoints = endpoints;
    this.resources = resources;
    input = new RequestInput(resources.requestMemory(), channel.alloc());
    output = new ResponseOutput(this, channel, resources.responseMemory());
    timer = new WakeUpTimer(loop.getScheduler(), this::resumeNow);
  }

  public Channel getChannel() {
    return channel;
  }

  public NetworkLoop getLoop() {
    return loop;
  }

  public boolean isEncrypted() {
    return encrypted;
  }

  public boolean isClosed() {
    return closed;
  }

  public long getTimeNs() {
    return loop.getScheduler().getTimeNs();
  }

  /** Returns the earliest time at which the request that is starting may have arrived. */
  long getArrivalTimeNs() {
    return arrivalTimes.getNextArrivalTimeNs(getTimeNs());
  }

  public ClientState getClient() {
    return client;
  }

  public ListenerResources getResources() {
    return resources;
  }

  /** Makes the connection resume its requests and retry its next response. Thread-safe. */
  public void wakeUp() {
    if (wakeUpQueued.compareAndSet(false, true)) {
      loop.getScheduler().execute(wakeUpTask);
    }
  }

  /** As {@link #wakeUp}, but at once. Must not be called from within this connection's own work. */
  public void resumeNow() {
    // A connection that is moving resumes when it joins its new loop.
    if (betweenLoops || !loop.getEventLoop().inEventLoop()) {
      return;
    }
    if (inactive && !cancelled) {
      cancelRequests();
    }
    if (!isProcessing()) {
      return;
    }
    try {
      PendingResponse latest = pendingResponses.peekLast();
      if (latest != null) {
        latest.resumeRequest();
      }
      if (lastProcessor != null) {
        lastProcessor.onWakeUp();
      }
      processEvents(input.getPendingInput());
    } catch (RuntimeException | Error e) {
      if (finishing) {
        // The pipeline of a closed channel has no handlers.
        handleError(Completions.unwrapFailure(e));
        releaseResources();
      } else {
        channel.pipeline().fireExceptionCaught(Completions.unwrapFailure(e));
      }
    }
  }

  /** Wakes the connection no later than {@code timeNs}. Each wake-up may cancel this request. */
  public void wakeUpAt(long timeNs) {
    timer.scheduleAt(timeNs);
  }

  /** Starts no further request for {@code durationMs}, because the client exceeds its quota. */
  public void pauseRequests(int durationMs) {
    paused = true;
    resumeTimeNs = getTimeNs() + TimeUnit.MILLISECONDS.toNanos(durationMs);
  }

  /** Closes the connection once the current event has been processed. */
  public void closeChannel(String reason) {
    if (!closed) {
      closed = true;
      CLIENT_LOGGER.logEvent(
          client.getTenant(),
          () -> "Closing the connection from " + channel.remoteAddress() + ": " + reason);
      scheduleClose();
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    loop.addConnection(this);
    // Netty fires no channelInactive for a channel that closes between two loops.
    context
        .channel()
        .closeFuture()
        .addListener(
            _ -> {
              inactive = true;
              wakeUp();
            });
    context.channel().config().setAutoRead(true);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (socket == null && context.pipeline().firstContext().equals(context)) {
      socket = DirectSocket.attachConnection(this);
    }
    ByteBuf received = (ByteBuf) message;
    if (!received.hasMemoryAddress()) {
      ByteBuf original = received;
      received = context.alloc().directBuffer(original.readableBytes()).writeBytes(original);
      original.release();
    }
    try {
      processReceived(received);
    } finally {
      received.release();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    handleError(error);
  }

  private void handleError(Throwable error) {
    output.discardResponses();
    if (error instanceof IOException || error instanceof UncheckedIOException) {
      // A reset by the client is routine, and is not logged.
      closed = true;
      scheduleClose();
      return;
    }
    failed = true;
    if (error instanceof MalformedRequestException || error instanceof AuthenticationException) {
      closeChannel(String.valueOf(error.getMessage()));
    } else {
      CLIENT_LOGGER.logError(
          client.getTenant(), () -> "A request from " + channel.remoteAddress() + " failed", error);
      closeChannel("internal error");
    }
  }

  /**
   * Closes the connection if its user was deleted, or if it is idle or holds scarce memory for a
   * slow transfer. Called periodically.
   */
  void checkTimeouts(long nowNs) {
    if (activeSinceCheck) {
      lastActiveNs = nowNs;
    }

    if (requestStartedSinceCheck || !isReceivingLargeRequest()) {
      receiveStartNs = nowNs;
    }
    if (readsDeferred && !activeSinceCheck) {
      readsDeferred = false;
      wakeUp();
    }
    activeSinceCheck = false;
    recentCost /= 2;
    processors.values().forEach(processor -> processor.onPeriodicCheck(nowNs));
    requestStartedSinceCheck = false;
    NetworkLoop returnLoop = loop.getReturnLoop();
    if (returnLoop != null && nowNs - costlyRequestNs > ISOLATION_NS) {
      moveToLoop(returnLoop);
    }
    if (client.isAccessRevoked()) {
      closeChannel(REVOCATION_REASON);
    } else if (nowNs - lastActiveNs > resources.idleTimeoutNs()
        && ((pendingResponses.isEmpty() && !client.isForwarded()) || output.isDraining())) {
      closeChannel("idle for longer than " + ListenerSettings.IDLE_TIMEOUT_MS.key());
    } else if (pendingResponses.isEmpty()
        && lastActiveNs != nowNs
        && client.shouldCloseWhenIdle()) {
      closed = true; // Routine, so it is not logged.
      scheduleClose();
    } else if (nowNs - receiveStartNs > SLOW_TRANSFER_TIMEOUT_NS && input.isHoldingScarceMemory()) {
      closeChannel("its request arrives slowly while request memory is exhausted");
    } else if (isReadingSlowly(nowNs) && output.isHoldingScarceMemory()) {
      closeChannel("it reads its response slowly while response memory is exhausted");
    } else if (isReadingSlowly(nowNs) && input.isHoldingScarceMemory()) {
      closeChannel("it reads its response slowly while request memory is exhausted");
    }
  }

  /** Returns whether the client has left a response unread for seconds. */
  public boolean isReadingSlowly(long nowNs) {
    return output.isDraining() && nowNs - output.getDrainStartNs() > SLOW_TRANSFER_TIMEOUT_NS;
  }

  /** See {@link RequestProcessor#prefetchState}. */
  public int prefetchState() {
    return (pendingResponses.peekLast() == null ? 0 : 1)
        + (output.isDraining() ? 1 : 0)
        + (client.isRefreshPending() ? 1 : 0)
        + (socket != null && socket.fd().isOpen() ? 1 : 0)
        + input.getPendingInput().writerIndex()
        + (lastProcessor == null ? 0 : lastProcessor.prefetchState());
  }

  @Nullable DirectSocket getSocket() {
    return socket;
  }

  /** Reads a readable {@link DirectSocket}. */
  void readSocket() {
    boolean filled = true;
    for (int readCount = 0;
        filled && reading && !closed && readCount < MAX_READS_PER_EVENT;
        readCount++) {
      ByteBuf buffer = Unpooled.EMPTY_BUFFER;
      try {
        buffer = input.retainReadBuffer(loop.getSharedBuffers(), isReadLimited());
        requireNonNull(socket).receiveBytes(buffer);
        filled = !buffer.isWritable();
        processReceived(buffer);
      } catch (IOException | RuntimeException | Error e) {
        channel.pipeline().fireExceptionCaught(e);
      } finally {
        buffer.release();
      }
    }
  }

  /**
   * Leaves the next request in the socket until {@link #resumeReads}, a move or an idle second.
   * Call it while writing a response. Returns false if this connection cannot defer reads.
   */
  public boolean deferReads() {
    readsDeferred = socket != null && targetLoop == null;
    return readsDeferred;
  }

  public boolean areReadsDeferred() {
    return readsDeferred;
  }

  /**
   * Ends a deferral, and reads and starts what has arrived. Must not be called from within this
   * connection's own work.
   */
  public void resumeReads() {
    if (!betweenLoops && loop.getEventLoop().inEventLoop() && readsDeferred) {
      readsDeferred = false;
      readSocket();
    }
  }

  boolean isReceivingLargeRequest() {
    return input.getPendingInput().capacity() > RequestInput.SMALL_BUFFER_BYTES && reading;
  }

  long getRecentCost() {
    return recentCost;
  }

  boolean isMoving() {
    return targetLoop != null;
  }

  /** Starts no further request on this loop, and continues on {@code target}. */
  public void moveToLoop(NetworkLoop target) {
    targetLoop = target;
    readsDeferred = false;
    wakeUp();
  }

  private boolean isProcessing() {
    return !closed || finishing;
  }

  /**
   * Follows the close of the channel. No connection limit counts what remains, so it is charged to
   * a budget of its own, and dropped if that is exhausted.
   */
  private void cancelRequests() {
    closed = true;
    cancelled = true;
    for (PendingResponse response : pendingResponses) {
      if (!response.outlivesConnection()) {
        pendingWeight -= response.getWeight();
        response.cancelRequest();
      }
    }
    pendingResponses.removeIf(response -> !response.outlivesConnection());
    processors.values().forEach(RequestProcessor::onConnectionClosed);
    processors.keySet().removeIf(apiKey -> apiKey != ApiKeys.PRODUCE);
    MemoryBudget memory = resources.closedConnectionMemory();
    if (failed || memory.isExhausted()) {
      if (!failed && (!pendingResponses.isEmpty() || input.getPendingInput().isReadable())) {
        CLIENT_LOGGER.logEvent(
            client.getTenant(),
            () ->
                "Dropping the requests of a closed connection of "
                    + client.getTenant()
                    + ": closed connections already hold "
                    + memory.getUsedBytes()
                    + " bytes");
      }
      releaseResources();
      return;
    }
    finishing = true;
    finishingBytes =
        RequestInput.SMALL_BUFFER_BYTES
            + pendingResponses.stream().mapToLong(PendingResponse::getChargedBytes).sum();
    memory.addUsage(finishingBytes);
    input.setMemory(memory);
  }

  /**
   * A closed connection holds its memory for its whole throttle time. Returns false if it is
   * throttled and its share is exhausted, so that it must drop its requests before other clients
   * lose theirs.
   */
  private boolean reserveThrottledShare() {
    if (throttledBytes > 0 || !paused || resumeTimeNs - getTimeNs() <= 0) {
      return true;
    }
    long sizeBytes = finishingBytes + input.getPendingInput().capacity();
    if (resources.throttledShares().tryReserveBytes(client.getTenant(), sizeBytes)) {
      throttledBytes = sizeBytes;
      return true;
    }
    CLIENT_LOGGER.logEvent(
        client.getTenant(),
        () ->
            "Dropping the throttled requests of a closed connection of "
                + client.getTenant()
                + ": a further "
                + sizeBytes
                + " bytes exceed the throttled connections' share of "
                + ListenerSettings.REQUEST_MEMORY_BYTES.key());
    return false;
  }

  private void releaseResources() {
    finishing = false;
    resources.closedConnectionMemory().addUsage(-finishingBytes);
    finishingBytes = 0;
    if (throttledBytes > 0) {
      resources.throttledShares().releaseBytes(client.getTenant(), throttledBytes);
      throttledBytes = 0;
    }
    loop.removeConnection(this);
    timer.cancelTimer();
    input.releasePendingInput();
    pendingResponses.forEach(PendingResponse::cancelRequest);
    pendingResponses.clear();
    processors.clear();
  }

  private void leaveLoop(NetworkLoop target) {
    betweenLoops = true;
    if (finishing) {
      transferToLoop(target);
      return;
    }
    channel
        .deregister()
        .addListener(
            _ -> {
              // Until this task the channel could still deliver bytes, or close.
              if (channel.isOpen() && !closed) {
                transferToLoop(target);
              } else {
                closed = true;
                betweenLoops = false;
                resumeNow();
              }
            });
  }

  private void transferToLoop(NetworkLoop target) {
    loop.removeConnection(this);
    timer.cancelTimer();
    processors.values().forEach(RequestProcessor::onLeavingLoop);
    // The old loop still fires channelUnregistered, so a later task passes the channel on.
    loop.getScheduler().execute(() -> target.getScheduler().execute(() -> joinLoop(target)));
  }

  private void joinLoop(NetworkLoop target) {
    loop = target;
    targetLoop = null;
    betweenLoops = false;
    timer = new WakeUpTimer(target.getScheduler(), this::resumeNow);

    processors.values().forEach(RequestProcessor::onJoinedLoop);
    target.addConnection(this);
    if (finishing) {
      resumeNow();
    } else {
      target.getEventLoop().register(channel).addListener(_ -> resumeNow());
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed close leaves nothing to do.
  private void scheduleClose() {
    channel.eventLoop().execute(channel::close);
  }

  private void onWakeUp() {
    wakeUpQueued.set(false);
    if (loop.getEventLoop().inEventLoop()) {
      resumeNow();
    } else {
      wakeUp();
    }
  }

  private void processReceived(ByteBuf received) {
    activeSinceCheck = true;
    if (arrivalTimes.hasSocketBacklog() && reading) {
      arrivalTimes.recordRead(getTimeNs());
    }
    if (!closed) {
      processEvents(input.addReceived(received));
    }
  }

  private void processEvents(ByteBuf source) {
    boolean startable;
    do {
      startable = startRequests(source);
    } while (writeResponses() && source.isReadable());
    recentCost += output.flushResponses();
    if (!isProcessing()) {
      // The channel is about to close, and these bytes may hold requests that outlive it.
      var _ = input.bufferUnreadBytes(source, 0, false);
      return;
    }
    int requiredBytes = getRequiredBytes(source);
    boolean incomplete = source.readableBytes() < requiredBytes;
    if (finishing && ((incomplete && pendingResponses.isEmpty()) || !reserveThrottledShare())) {
      releaseResources();
      return;
    }
    int waitingBytes = source.readableBytes();
    boolean produceIsNext = peekApiKey(source) == ApiKeys.PRODUCE;
    if (!finishing && waitingBytes > 0) {
      input.setMemory(produceIsNext ? getProduceMemory() : resources.otherRequestMemory());
    }
    boolean readable = input.bufferUnreadBytes(source, requiredBytes, startable && !finishing);
    if (startable && !readable && !finishing) {
      wakeUpAt(getTimeNs() + MEMORY_RETRY_NS);
    }
    if (!startable && waitingBytes > 0) {
      readable |=
          !produceIsNext
              && Math.max(waitingBytes, requiredBytes) < READ_AHEAD_BYTES
              && isReadLimited();
      arrivalTimes.recordWaitingInput(waitingBytes, readable, getTimeNs());
    }
    if (readable != reading && !finishing) {
      if (readable) {
        arrivalTimes.recordResumedReading(getTimeNs());
      }
      reading = readable;
    }
    if (autoRead != (reading && !readsDeferred) && !finishing) {
      autoRead = !autoRead;
      channel.config().setAutoRead(autoRead);
    }
    if (targetLoop != null && pendingResponses.isEmpty() && !output.isDraining() && !betweenLoops) {
      leaveLoop(targetLoop);
    }
  }

  /** Returns whether the next request waits only for its own bytes. */
  private boolean startRequests(ByteBuf source) {
    while (isProcessing()) {
      int requiredBytes = getRequiredBytes(source);
      ApiKeys apiKey = peekApiKey(source);
      if (apiKey == null) {
        return true;
      }
      if (requiredBytes > MAX_INLINE_REQUEST_BYTES && targetLoop == null) {
        enterIsolation();
      }
      if (!prepareStart(apiKey)) {
        return false;
      }
      if (source.readableBytes() < requiredBytes) {
        return true;
      }
      if (finishing && apiKey != ApiKeys.PRODUCE) {
        source.skipBytes(requiredBytes);
        continue;
      }
      WireReader reader = loop.getSharedBuffers().reader;
      reader.wrapBuffer(
          source, source.readerIndex() + Integer.BYTES, requiredBytes - Integer.BYTES);
      var _ = reader.readShort();
      PendingResponse response;
      try {
        response = startRequest(apiKey, reader);
      } catch (CostlyRequestException e) {
        enterIsolation();
        return false;
      }
      if (reader.isCostly()) {
        enterIsolation();
      }
      source.skipBytes(requiredBytes);
      arrivalTimes.recordStartedRequest(requiredBytes);
      input.endGrant();
      pendingResponses.addLast(response);
      pendingWeight += response.getWeight();
      requestStartedSinceCheck = true;
      recentCost += REQUEST_COST + requiredBytes;
    }
    return false;
  }

  /** Returns whether the next request may start, and ends a voluntary wait that precedes it. */
  private boolean prepareStart(ApiKeys apiKey) {
    if (paused && !tryResume()) {
      return false;
    }
    PendingResponse latest = pendingResponses.peekLast();
    if (latest != null
        && !(apiKey == ApiKeys.PRODUCE
            && latest.allowsPipelining()
            && pendingWeight < MAX_PENDING_WEIGHT)) {
      // A client that pipelines Fetch requests would spin if each one ended the previous wait.
      if (apiKey != ApiKeys.FETCH) {
        latest.endWait();
      }
      return false;
    }
    return targetLoop == null;
  }

  /** Returns whether a large read could leave bytes that wait in the input without permission. */
  private boolean isReadLimited() {
    PendingResponse latest = pendingResponses.peekLast();
    return paused
        || (latest != null && !latest.allowsPipelining())
        || getProduceMemory().isExhausted()
        || resources.otherRequestMemory().isExhausted();
  }

  private MemoryBudget getProduceMemory() {
    return client.isHomed() ? resources.forwardedRequestMemory() : resources.requestMemory();
  }

  /** Returns the next request's API, if it has arrived. Follows {@link #getRequiredBytes}. */
  private static @Nullable ApiKeys peekApiKey(ByteBuf source) {
    return source.readableBytes() < Integer.BYTES + Short.BYTES
        ? null
        : ApiKeys.forId(source.getShort(source.readerIndex() + Integer.BYTES));
  }

  /** Returns whether the connection is on the isolation loop, and otherwise begins its move. */
  @CanIgnoreReturnValue
  private boolean enterIsolation() {
    costlyRequestNs = getTimeNs();
    NetworkLoop isolationLoop = loop.getIsolationLoop();
    if (isolationLoop.equals(loop)) {
      return true;
    }
    targetLoop = isolationLoop;
    pendingResponses.forEach(PendingResponse::endWait);
    wakeUp();
    return false;
  }

  private boolean tryResume() {
    paused = resumeTimeNs - getTimeNs() > 0;
    if (paused) {
      wakeUpAt(resumeTimeNs);
    }
    return !paused;
  }

  private PendingResponse startRequest(ApiKeys apiKey, WireReader reader) {
    if (client.isAccessRevoked()) {
      throw new AuthenticationException(REVOCATION_REASON);
    }
    short version = reader.readShort();
    int correlationId = reader.readInt();
    ApiEndpoint endpoint = requireNonNull(endpoints.get(apiKey));
    // ApiVersions answers any version, so that a newer client can learn the supported range.
    if ((version < endpoint.minVersion() || version > endpoint.maxVersion())
        && apiKey != ApiKeys.API_VERSIONS) {
      throw new MalformedRequestException(
          "Version " + version + " of " + apiKey + " is not supported");
    }
    if (apiKey != lastApiKey) {
      lastProcessor =
          processors.computeIfAbsent(apiKey, _ -> endpoint.processorFactory().apply(this));
      lastApiKey = apiKey;
      client.recordApi(apiKey);
    }
    return requireNonNull(lastProcessor).startRequest(version, correlationId, reader);
  }

  /** Returns whether any response was completed. */
  private boolean writeResponses() {
    boolean completed = false;
    while (isProcessing() && !output.isDraining() && !pendingResponses.isEmpty()) {
      PendingResponse oldest = pendingResponses.getFirst();
      int weight = oldest.getWeight();
      if (!oldest.tryWrite(output)) {
        break;
      }
      pendingResponses.removeFirst();
      pendingWeight -= weight;
      activeSinceCheck = true;
      completed = true;
    }
    return completed;
  }

  /**
   * Returns the size of the next request with its size field, and refuses it as early as possible.
   */
  private int getRequiredBytes(ByteBuf source) {
    if (source.readableBytes() < Integer.BYTES) {
      return Integer.BYTES;
    }
    int sizeBytes = source.getInt(source.readerIndex());
    int maxBytes = resources.maxRequestBytes();
    if (source.readableBytes() >= Integer.BYTES + Short.BYTES) {
      short apiId = source.getShort(source.readerIndex() + Integer.BYTES);
      if (apiId != ApiKeys.PRODUCE.id) {
        if (!ApiKeys.hasId(apiId) || !endpoints.containsKey(ApiKeys.forId(apiId))) {
          throw new MalformedRequestException("API key " + apiId + " is not supported");
        }
        maxBytes = Math.min(maxBytes, MAX_CONTROL_REQUEST_BYTES);
      }
    }
    if (sizeBytes < MIN_REQUEST_BYTES || sizeBytes > maxBytes) {
      throw new MalformedRequestException(
          "Request size "
              + sizeBytes
              + " is outside "
              + MIN_REQUEST_BYTES
              + " to "
              + maxBytes
              + " bytes");
    }
    return Integer.BYTES + sizeBytes;
  }
}
