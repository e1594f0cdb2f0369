package io.tidelog.broker.network;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.errors.IllegalSaslStateException;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.jspecify.annotations.Nullable;

/** What is known about the client of one connection, and what it must be told. Thread-safe. */
public final class ClientState {
  /** After this time the client's own request timeout has had the same effect as a notice. */
  private static final long NOTICE_LIFETIME_NS = TimeUnit.SECONDS.toNanos(60);

  /** Bounds the time in which later requests match the software name and version. */
  private static final int MAX_SOFTWARE_TEXT_LENGTH = 256;

  private static final String JAVA_CLIENT_NAME = "apache-kafka-java";
  private static final String SARAMA_NAME = "sarama";
  private static final Set<ApiKeys> SETUP_APIS =
      Set.of(
          ApiKeys.API_VERSIONS,
          ApiKeys.SASL_HANDSHAKE,
          ApiKeys.SASL_AUTHENTICATE,
          ApiKeys.METADATA);

  /** The handlers' time since the last response, which the next one charges to the quota. */
  final AtomicLong unchargedThreadTimeNs = new AtomicLong();

  private final InetSocketAddress address;
  private final String listenerName;
  private final LostRangeTracker lostRanges = new LostRangeTracker();
  private final AtomicBoolean refreshPending = new AtomicBoolean();
  private final AtomicBoolean rebootstrapPending = new AtomicBoolean();
  private final AtomicReference<@Nullable Object> deferredCommit = new AtomicReference<>();
  private volatile ClientInformation information = ClientInformation.EMPTY;
  private volatile boolean hasLibrdkafkaClientId;
  private volatile boolean sarama;
  private volatile short apiVersionsVersion = -1;
  private volatile boolean consumer;
  private volatile short nonIdempotentProduceVersion = -1;
  private volatile boolean bootstrapConnection;
  private volatile boolean metadataAnswered;
  private volatile boolean idleCloseRequested;
  private volatile BooleanSupplier idleCloseCondition = () -> false;
  private volatile boolean onlySetupRequests = true;
  private volatile long noticeTimeNs;
  private volatile SecurityProtocol protocol = SecurityProtocol.PLAINTEXT;
  private volatile KafkaPrincipal principal = KafkaPrincipal.ANONYMOUS;

  private volatile BooleanSupplier userDeletionCheck = () -> false;
  private volatile ApiHandler saslHandler =
      _ ->
          CompletableFuture.failedFuture(
              new IllegalSaslStateException("This listener does not use SASL"));

  ClientState(InetSocketAddress address, String listenerName) {
    this.address = address;
    this.listenerName = listenerName;
  }

  public LostRangeTracker getLostRanges() {
    return lostRanges;
  }

  public String getListenerName() {
    return listenerName;
  }

  /** Returns the handler of the SASL requests that follow the connection's admission. */
  public ApiHandler getSaslHandler() {
    return saslHandler;
  }

  public void setSaslHandler(ApiHandler saslHandler) {
    this.saslHandler = saslHandler;
  }

  /** {@code check} runs before each request, on any network thread. */
  public void setUserDeletionCheck(BooleanSupplier check) {
    userDeletionCheck = check;
  }

  boolean isUserDeleted() {
    return userDeletionCheck.getAsBoolean();
  }

  /** Precedes the first request that needs authentication. */
  public void setIdentity(SecurityProtocol protocol, KafkaPrincipal principal) {
    this.protocol = protocol;
    this.principal = principal;
  }

  /** Returns the key to which this client's use of shared resources is charged. */
  public Object getTenant() {
    return getTenant(principal, address.getAddress());
  }

  /** Returns the principal, or the address of a client that has not authenticated. */
  public static Object getTenant(KafkaPrincipal principal, InetAddress address) {
    return principal.equals(KafkaPrincipal.ANONYMOUS) ? address : principal;
  }

  public RequestContext createContext(RequestHeader header) {
    if (SARAMA_NAME.equals(header.clientId())) {
      sarama = true;
    }
    return new RequestContext(
        header,
        address.toString(),
        address.getAddress(),
        Optional.of(address.getPort()),
        principal,
        new ListenerName(listenerName),
        protocol,
        information,
        false);
  }

  public ClientInformation getInformation() {
    return information;
  }

  public void setInformation(ClientInformation information) {
    this.information =
        new ClientInformation(
            truncateText(information.softwareName()), truncateText(information.softwareVersion()));
    if (SARAMA_NAME.equals(information.softwareName())) {
      sarama = true;
    }
  }

  private static String truncateText(String text) {
    return text.substring(0, Math.min(text.length(), MAX_SOFTWARE_TEXT_LENGTH));
  }

  public void setApiVersionsVersion(short version) {
    apiVersionsVersion = version;
  }

  /** Returns the version of the connection's ApiVersions request, or -1 if there was none. */
  public short getApiVersionsVersion() {
    return apiVersionsVersion;
  }

  public void recordClientId(@Nullable String clientId) {
    hasLibrdkafkaClientId = clientId != null && clientId.equals("rdkafka");
  }

  public boolean isJavaClient() {
    return information.softwareName().equals(JAVA_CLIENT_NAME);
  }

  /** Recognizes Sarama by its software name or its default {@code client.id}. */
  public boolean isSaramaClient() {
    return sarama;
  }

  /**
   * {@code @platformatic/kafka} sends ApiVersions on only one connection. So do older clients,
   * which the caller must exclude by the request's version.
   */
  public boolean mayBePlatformaticClient() {
    return apiVersionsVersion < 0 || information.softwareName().equals("platformatic-kafka");
  }

  public boolean isFranzGoClient() {
    return information.softwareName().equals("kgo");
  }

  /** Also recognizes a wrapper that keeps only the library's default {@code client.id}. */
  public boolean isLibrdkafkaClient() {
    return hasLibrdkafkaClientId || isLibrdkafkaClient(information);
  }

  /**
   * Wrappers replace the software name. Most name librdkafka in their version, as it recommends.
   */
  private static boolean isLibrdkafkaClient(ClientInformation information) {
    return information.softwareName().contains("rdkafka")
        || information.softwareName().startsWith("confluent-kafka-")
        || information.softwareVersion().contains("rdkafka");
  }

  void markAsBootstrapConnection() {
    bootstrapConnection = true;
  }

  void recordApi(ApiKeys apiKey) {
    if (!SETUP_APIS.contains(apiKey)) {
      onlySetupRequests = false;
    }
  }

  /** Returns whether the connection has sent nothing but its handshake and Metadata. */
  public boolean hasOnlySetupRequests() {
    return onlySetupRequests;
  }

  /**
   * Closes the connection if it has been idle for a second and {@code condition} holds. Replaces
   * the previous condition. It runs on a network thread, and must not retain a request.
   */
  public void setIdleCloseCondition(BooleanSupplier condition) {
    idleCloseCondition = condition;
  }

  void requestCloseWhenIdle() {
    idleCloseRequested = true;
  }

  /**
   * A Java client keeps its bootstrap connection, and reuses it when it rebootstraps. It would then
   * wait for its request timeout if this is the broker that froze. A consumer that polls on a
   * schedule needs the connection until its first Metadata response.
   */
  boolean shouldCloseWhenIdle() {
    return idleCloseRequested
        || (bootstrapConnection && metadataAnswered && isJavaClient())
        || idleCloseCondition.getAsBoolean();
  }

  public void recordMetadataResponse() {
    metadataAnswered = true;
  }

  public void markAsNonIdempotentProducer(short produceVersion) {
    nonIdempotentProduceVersion = produceVersion;
  }

  /** Returns the version of the first valid Produce request if it had no producer id, or -1. */
  public short getNonIdempotentProduceVersion() {
    return nonIdempotentProduceVersion;
  }

  /** Returns false if the connection's previous deferred commit had the same producer and epoch. */
  public boolean tryDeferCommit(Object producerIdentity) {
    return !producerIdentity.equals(deferredCommit.getAndSet(producerIdentity));
  }

  public void markAsConsumer() {
    consumer = true;
  }

  /**
   * Notes that another broker stopped answering without closing its connections. A metadata refresh
   * releases most clients from it; a Java producer keeps its requests in flight until it
   * rebootstraps.
   */
  public void requestMetadataRefresh() {
    noticeTimeNs = System.nanoTime();
    rebootstrapPending.set(!consumer && isJavaClient());
    refreshPending.set(true);
  }

  public boolean isRefreshPending() {
    return refreshPending.get();
  }

  /**
   * Returns, once per notice, that a partition must get an error that forces a metadata refresh.
   */
  public boolean consumeRefreshRequest() {
    return consumeRequest(refreshPending);
  }

  /** Returns, once per notice, that Metadata must be answered with REBOOTSTRAP_REQUIRED. */
  public boolean consumeRebootstrapRequest() {
    return consumeRequest(rebootstrapPending);
  }

  private boolean consumeRequest(AtomicBoolean pending) {
    return pending.get()
        && pending.getAndSet(false)
        && System.nanoTime() - noticeTimeNs < NOTICE_LIFETIME_NS;
  }
}
