package io.tidelog.cli.console;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidelog.broker.security.AccessControl;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.diagnosis.Diagnosis;
import io.tidelog.cli.health.Problem;
import io.tidelog.cli.http.AccessPolicy;
import io.tidelog.cli.http.HttpEndpoint;
import io.tidelog.cli.http.HttpException;
import io.tidelog.cli.http.WebHandler;
import io.tidelog.cli.http.WebRequest;
import io.tidelog.cli.http.WebResponse;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Actor;
import io.tidelog.metadata.model.AuditEvent;
import java.io.IOException;
import java.io.InputStream;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Serves the console's page and its JSON API. Thread-safe. */
public final class ConsoleHandler implements WebHandler {
  private static final String PROBLEMS_PATH = "/metrics/problems";
  private static final String LAG_PATH = "/metrics/lag";
  private static final int MAX_BODY_SIZE_BYTES = 4096;
  private static final int MAX_LAG_SERIES_COUNT = 10_000;
  private static final int MAX_AUDIT_EVENT_COUNT = 500;
  private static final Map<String, String> CONTENT_TYPE_BY_EXTENSION =
      Map.of(
          "html",
          "text/html; charset=utf-8",
          "css",
          "text/css; charset=utf-8",
          "js",
          "text/javascript; charset=utf-8",
          "svg",
          "image/svg+xml");

  private record DrainRequest(int brokerId) {}

  private record MoveRequest(String topic, int partition, int brokerId) {}

  private final ObjectMapper json =
      new ObjectMapper()
          .enable(
              DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT);
  private final AccessPolicy accessPolicy;
  private final ConsoleBackend backend;
  private final OverviewSampler overviewSampler;
  private final OffsetSampler offsetSampler;
  private final LatestRecords latestRecords;

  @GuardedBy("this")
  private Diagnosis diagnosis = Diagnosis.EMPTY;

  @GuardedBy("this")
  private long diagnosisExpiryNs = System.nanoTime();

  public ConsoleHandler(Settings settings, ConsoleBackend backend) {
    accessPolicy = new AccessPolicy(settings);
    this.backend = backend;
    overviewSampler = new OverviewSampler(backend, InstantSource.system());
    offsetSampler = new OffsetSampler(backend, InstantSource.system());
    latestRecords = new LatestRecords(backend, offsetSampler);
  }

  /** Gives each scrape path its own route, so that slow scrapes occupy no other path's threads. */
  public static void addRoutes(HttpEndpoint endpoint, WebHandler console) {
    for (String path : List.of("/", PROBLEMS_PATH, LAG_PATH)) {
      endpoint.addHandler(path, console);
    }
  }

  @Override
  public WebResponse handleRequest(WebRequest request) throws IOException {
    try {
      return routeRequest(request);
    } catch (HttpException e) {
      if (e.getStatus() == 401 && accessPolicy.hasWrongToken(request)) {
        backend.recordAuditEvent(
            new AuditEvent(
                AuditEvent.Category.REFUSED_LOGIN,
                new Actor("Unknown", request.remoteHost(), ""),
                new AuditEvent.Change("Refuse login", "console", null, "its token is wrong")));
      }
      throw e;
    }
  }

  private WebResponse routeRequest(WebRequest request) throws IOException {
    String path = request.path();
    if (path.equals(PROBLEMS_PATH)) {
      accessPolicy.requireReader(request);
      return exportProblems();
    }
    if (path.equals(LAG_PATH)) {
      accessPolicy.requireReader(request);
      return exportLags();
    }
    if (!path.startsWith("/api/")) {
      return readFile(path.equals("/") ? "index.html" : path.substring(1));
    }
    try {
      return new WebResponse(200, "application/json", json.writeValueAsBytes(callApi(request)));
    } catch (OperationException e) {
      int status = e.getCause() instanceof TimeoutException ? 504 : 409;
      return WebResponse.ofText(status, String.valueOf(e.getMessage()));
    }
  }

  private Object callApi(WebRequest request) throws IOException {
    if (request.method().equals("GET")) {
      accessPolicy.requireReader(request);
    } else {
      accessPolicy.requireOperator(request);
    }
    return switch (request.method() + " " + request.path()) {
      case "GET /api/overview" -> overviewSampler.getOverview();
      case "GET /api/audit" ->
          backend.listAuditEvents(
              Set.of(
                  AuditEvent.Category.valueOf(
                      request.getParameter("category", "CHANGE|AUTOMATIC|REFUSED_LOGIN"))),
              request.getParameter("text", "(?s).*"),
              MAX_AUDIT_EVENT_COUNT);
      case "GET /api/diagnosis" -> getDiagnosis();
      case "GET /api/offsets" -> offsetSampler.getSummary();
      case "GET /api/topic" -> offsetSampler.describeTopic(request.getParameter("name", ".+"));
      case "GET /api/group" -> offsetSampler.describeGroup(request.getParameter("name", "(?s).*"));
      case "GET /api/records" -> {
        accessPolicy.requireOperator(request);
        yield latestRecords.readRecords(
            request.getParameter("topic", ".+"), parseInteger(request, "partition"));
      }
      case "GET /api/drain-status" ->
          ActionStatus.describeDrain(
              backend, parseInteger(request, "broker"), parseInteger(request, "initialDrainCount"));
      case "GET /api/move-status" ->
          ActionStatus.describeMove(
              backend,
              request.getParameter("topic", ".+"),
              parseInteger(request, "partition"),
              parseInteger(request, "broker"));
      case "GET /api/session" -> {
        accessPolicy.requireToken(request);
        yield Map.of();
      }
      case "GET /api/operator-session" -> {
        accessPolicy.requireOperator(request);
        yield Map.of();
      }
      case "POST /api/drain" -> {
        DrainRequest drain = readBody(request, DrainRequest.class);
        backend.requestDrain(drain.brokerId(), createActor(request));
        yield drain;
      }
      case "POST /api/move" -> {
        MoveRequest move = readBody(request, MoveRequest.class);
        backend.requestMove(move.topic(), move.partition(), move.brokerId(), createActor(request));
        yield move;
      }
      default -> throw new HttpException(404, "The API has no such method and path.");
    };
  }

  /** Several pages share one sample. */
  private synchronized Diagnosis getDiagnosis() {
    if (System.nanoTime() - diagnosisExpiryNs >= 0) {
      diagnosis = backend.takeDiagnosis();
      diagnosisExpiryNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
    }
    return diagnosis;
  }

  private static Actor createActor(WebRequest request) {
    return new Actor(AccessControl.CONSOLE_PRINCIPAL.toString(), request.remoteHost(), "");
  }

  private static int parseInteger(WebRequest request, String parameterName) {
    return Integer.parseInt(request.getParameter(parameterName, "\\d{1,9}"));
  }

  /** Exports every kind, so that a series exists before its first problem. */
  private WebResponse exportProblems() throws IOException {
    List<Problem> problems = overviewSampler.getOverview().problems();
    Gauge gauge =
        Gauge.builder()
            .name("tidelog_cluster_problems")
            .help("The problems that `tidelog status` lists")
            .labelNames("kind", "severity", "action")
            .withoutExemplars()
            .build();
    for (Problem.Kind kind : Problem.Kind.values()) {
      gauge
          .labelValues(kind.name(), kind.getSeverity().toString(), kind.getAction())
          .set((double) problems.stream().filter(problem -> problem.kind() == kind).count());
    }
    return HttpEndpoint.formatMetrics(MetricSnapshots.of(gauge.collect()));
  }

  private WebResponse exportLags() throws IOException {
    Gauge gauge =
        Gauge.builder()
            .name("tidelog_consumer_lag")
            .help("The offsets of a topic that a group has yet to commit")
            .labelNames("group", "topic")
            .withoutExemplars()
            .build();
    offsetSampler
        .listTopicLags(MAX_LAG_SERIES_COUNT)
        .forEach(lag -> gauge.labelValues(lag.groupId(), lag.topic()).set((double) lag.lag()));
    return HttpEndpoint.formatMetrics(MetricSnapshots.of(gauge.collect()));
  }

  private <T> T readBody(WebRequest request, Class<T> type) throws IOException {
    if (request.body().length > MAX_BODY_SIZE_BYTES) {
      throw new HttpException(413, "The body exceeds " + MAX_BODY_SIZE_BYTES + " bytes.");
    }
    try {
      return Optional.ofNullable(json.readValue(request.body(), type))
          .orElseThrow(() -> new HttpException(400, "Invalid body: expected a JSON object."));
    } catch (JsonProcessingException e) {
      throw new HttpException(400, "Invalid body: " + e.getOriginalMessage());
    }
  }

  private static WebResponse readFile(String name) throws IOException {
    String contentType = CONTENT_TYPE_BY_EXTENSION.get(name.replaceFirst("^[a-z]+\\.", ""));
    try (InputStream content =
        contentType == null ? null : ConsoleHandler.class.getResourceAsStream(name)) {
      if (contentType == null || content == null) {
        throw new HttpException(404, "There is no such page.");
      }
      return new WebResponse(200, contentType, content.readAllBytes());
    }
  }
}
