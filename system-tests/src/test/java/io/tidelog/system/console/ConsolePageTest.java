package io.tidelog.system.console;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tidelog.broker.diagnostics.Diagnostics;
import io.tidelog.cli.diagnosis.Diagnosis;
import io.tidelog.cli.diagnosis.Finding;
import io.tidelog.metadata.model.Actor;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The page in Chromium, with 120 brokers, 40,000 partitions and 500 groups. */
class ConsolePageTest {
  @AutoClose private static Browser browser;
  @AutoClose private final ConsoleServer server = new ConsoleServer(Map.of());

  @BeforeAll
  static void startBrowser() {
    browser = new Browser();
  }

  @Test
  void showsTheFleetWithABoundedNumberOfElements() throws IOException {
    browser.openPage(server.getUrl());
    browser.waitForText("#summary", "120 brokers · 1,600 topics · 40,000 partitions");
    browser.waitForTexts("#latency-chart strong", List.of("3.96 ms", "2 ms")::equals);
    browser.waitForText("#cache-chart strong", "75%");
    browser.waitForText("#topics .note", "of 1,600");
    assertEquals(List.of("healthy"), browser.getTexts("#health"));
    assertEquals(FakeFleet.BROKER_COUNT, browser.getTexts("#brokers tbody tr").size());
    assertEquals(
        List.of(
            "0",
            "running",
            "broker-0:9092",
            "333",
            "25 MB/s",
            "75 MB/s",
            "0.8%",
            "3.96 ms",
            "33.3%",
            "256 MiB",
            "Drain"),
        browser.getTexts("#brokers tbody tr:first-child td"));
    assertEquals(FakeFleet.BROKER_COUNT, browser.getTexts("#fleet .running").size());
    int elementCount = browser.getTexts("*").size();
    assertTrue(elementCount < 10_000, "elementCount=" + elementCount);
    assertEquals(List.of(), browser.listErrors());
    browser.saveScreenshot("fleet");
  }

  @Test
  void needsATokenOverHttpsBeyondTheLoopbackInterface(@TempDir Path directory) throws Exception {
    X509Bundle certificate =
        new CertificateBuilder()
            .subject("CN=console")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    String certificateFile =
        Files.writeString(directory.resolve("certificate.pem"), certificate.getCertificatePEM())
            .toString();
    try (var exposed =
        new ConsoleServer(
            Map.of(
                "bind.host",
                "0.0.0.0",
                "http.tls.enabled",
                "true",
                "rpc.tls.trust.file",
                certificateFile,
                "rpc.tls.certificate.file",
                certificateFile,
                "rpc.tls.key.file",
                Files.writeString(directory.resolve("key.pem"), certificate.getPrivateKeyPEM())
                    .toString()))) {
      browser.openPage("https://127.0.0.2:" + exposed.getPort() + "/");
      for (String banner : List.of("#connection-error", "#diagnosis-error", "#audit-error")) {
        browser.waitForText(banner, "Sign in");
      }
      browser.clickElement("#sign-in");
      browser.typeText("#token", "mistyped");
      browser.clickElement("#action-submit");
      browser.waitForText("#action-error", "The token is wrong");
      browser.typeText("#token", ConsoleServer.READ_TOKEN);
      browser.clickElement("#action-submit");
      browser.waitForText("#summary", "120 brokers");
      assertEquals(
          List.of(AuditEvent.Category.REFUSED_LOGIN),
          exposed.fleet.auditEvents.stream().map(AuditEvent::category).toList());
    }
  }

  @Test
  void showsALinksLag() {
    server.fleet.additionalMetrics =
        """
        tidelog_link_lag_records{link="kafka"} 1234
        tidelog_link_alerts{link="kafka"} 0
        tidelog_link_paused{link="site"} 1
        """;
    browser.openPage(server.getUrl());
    browser.waitForTexts(
        "#links td",
        List.of("kafka", "1,234", "unknown", "0", "site (paused)", "unknown", "unknown", "unknown")
            ::equals);
  }

  @Test
  void showsAGroupIdAsText() {
    browser.openPage(server.getUrl());
    browser.waitForTexts(
        "#groups tbody tr:first-child td",
        List.of(FakeFleet.MARKUP_GROUP, "25", "12,500", "500", "Open")::equals);
    assertEquals(List.of(), browser.getTexts("#markup, #groups img"));
  }

  @Test
  void filtersAndSortsRowsThatAreNotShown() {
    browser.openPage(server.getUrl());
    browser.typeText("#topic-filter", "TRY-1599");
    browser.waitForTexts("#topics td.name", List.of("telemetry-1599")::equals);
    browser.clickElement("#groups th:nth-child(3) button");
    browser.waitForTexts("#groups tbody tr:first-child td.name", List.of("group-1")::equals);
  }

  @Test
  void drainsOnlyWithTheOperatorToken() throws IOException {
    browser.openPage(server.getUrl());
    browser.clickElement("#brokers tbody tr:nth-child(3) button");
    browser.typeText("#token", "mistyped");
    browser.clickElement("#action-submit");
    browser.waitForText("#action-error", "The token is wrong");
    browser.typeText("#token", ConsoleServer.READ_TOKEN);
    browser.clickElement("#action-submit");
    browser.waitForText("#action-error", "needs the token of http.operator.token");
    assertEquals(List.of(), server.fleet.actions);
    browser.saveScreenshot("drain");

    browser.typeText("#token", ConsoleServer.OPERATOR_TOKEN);
    browser.clickElement("#action-submit");
    browser.waitForText("#sign-in", "Sign out");
    assertEquals(List.of("drain 2"), server.fleet.actions);
    browser.waitForText("#action-result", "Broker 2 is draining");
  }

  @Test
  void movesAPartitionAfterSigningInThroughALink() throws IOException {
    browser.openPage(server.getUrl() + "#token=" + ConsoleServer.OPERATOR_TOKEN);
    browser.typeText("#topic-filter", "0007");
    browser.waitForTexts("#topics td.name", List.of("telemetry-0007")::equals);
    assertEquals(server.getUrl(), browser.getUrl());
    browser.clickElement("#topics td button");
    browser.waitForTexts(
        "#partitions tbody tr:nth-child(4) td",
        List.of("3", "10", "0", "1,000,000", "RecordsMove")::equals);
    browser.clickElement("#partitions tbody tr:nth-child(4) button:last-child");
    assertEquals(List.of(), browser.getTexts("#target option[value='10']"), "the current owner");
    browser.clickElement("#target option[value='42']");
    browser.saveScreenshot("move");
    browser.clickElement("#action-submit");
    TestCluster.waitUntil("the move is requested", () -> !server.fleet.actions.isEmpty());
    assertEquals(List.of("move telemetry-0007 3 42"), server.fleet.actions);
    assertEquals(List.of(), browser.listErrors());
  }

  @Test
  void namesAFailedBrokerThatIsScrolledOutOfView() throws IOException {
    server.fleet.failedBrokerId = 97;
    browser.openPage(server.getUrl());
    browser.waitForText("#problems", "There is no answer from broker 97.");
    assertEquals(List.of("1 problem"), browser.getTexts("#health"));
    assertEquals(1, browser.getTexts("#fleet .unresponsive[title^='Broker 97:']").size());
    browser.saveScreenshot("failure");
  }

  @Test
  void pagesThroughALongTable() {
    browser.openPage(server.getUrl());
    browser.waitForText("#groups .note", "Rows 1 to 250 of 500");
    browser.clickElement("#groups .note button:last-child");
    browser.waitForTexts("#groups tbody tr:last-child td.name", List.of("group-1")::equals);
  }

  @Test
  void startsEachPageAtItsFirstRow() {
    browser.openPage(server.getUrl());
    browser.waitForText("#topics .note", "Rows 1 to 250");
    browser.runScript("document.querySelector('#topics .scroller').scrollTop = 1e6");
    browser.clickElement("#topics .note button:last-child");
    browser.waitForText("#topics .note", "Rows 251 to 500");
    assertEquals(
        0L, browser.runScript("return document.querySelector('#topics .scroller').scrollTop"));
  }

  @Test
  void keepsTheFocusWhenRowsAreSortedAgainAndSaysWhenNoneMatches() {
    browser.openPage(server.getUrl());
    browser.waitForText("#groups tbody tr:last-child td.name", "group-251");
    browser.runScript("document.querySelector('#groups tbody tr:last-child button').focus()");
    server.fleet.reversesLags = true;
    browser.waitForText("#groups tbody tr:first-child td.name", "group-251");
    assertEquals(
        "group-251",
        browser.runScript("return document.activeElement.closest('tr')?.firstChild.textContent"));

    browser.typeText("#group-filter", "zzz");
    browser.waitForText("#groups .note", "No match.");
  }

  @Test
  void linksToTheOtherConsolesWhenItsControllerStops() {
    browser.openPage(server.getUrl());
    browser.waitForText("#services a", "https://controller-0:9094/");
    server.stopEndpoint();
    browser.waitForText("#connection-error a", "https://controller-0:9094/");
  }

  @Test
  void showsClientsRebalancesAndTheAuditLogAsText() {
    String markup = FakeFleet.MARKUP_GROUP;
    server.fleet.diagnosis =
        new Diagnosis(
            List.of(Finding.of(Finding.Kind.DOMINANT_CLIENT, markup)),
            List.of(
                new Diagnostics.ClientRate(
                    new Diagnostics.Client(markup, markup, "10.0.0.1"), 39e6, 0, 10, 0, 1)),
            List.of(),
            List.of(
                new Diagnosis.GroupRow(
                    markup, 1, List.of(new Diagnostics.Rebalance(0, markup, markup)))),
            List.of(new Diagnostics.ZoneRate("fetch", "a", markup, 1)),
            List.of());
    server.fleet.recordAuditEvent(
        new AuditEvent(
            AuditEvent.Category.CHANGE,
            new Actor(markup, "", markup),
            new AuditEvent.Change(markup, markup, markup, markup)));
    browser.openPage(server.getUrl());
    browser.waitForTexts(
        "#clients td",
        List.of(markup, markup, "10.0.0.1", "39 MB/s", "0 B/s", "10/s", "0/s")::equals);
    browser.clickElement("#rebalances td button");
    for (String selector : List.of("#findings", "#rebalance-reasons", "#zones", "#audit")) {
      browser.waitForText(selector, markup);
    }
    assertEquals(List.of(), browser.getTexts("#markup, main img, dialog img, #findings img"));
    assertEquals(List.of(), browser.listErrors());
  }

  @Test
  void showsLatestRecordsAsTextToTheOperator() throws IOException {
    browser.openPage(server.getUrl());
    browser.clickElement("#topics td button");
    browser.clickElement("#partitions td button");
    browser.typeText("#token", ConsoleServer.OPERATOR_TOKEN);
    browser.clickElement("#action-submit");
    browser.waitForTexts(
        "#records td:last-child", Collections.nCopies(20, FakeFleet.MARKUP_GROUP)::equals);
    assertEquals("999999", browser.getTexts("#records td").getFirst());
    assertEquals(List.of(), browser.getTexts("#markup, #records img"));
    assertEquals(List.of(), browser.listErrors());
    browser.saveScreenshot("records");
  }

  @Test
  void dimsAnOpenDialogWhileTheControllerHangs() throws IOException {
    browser.openPage(server.getUrl());
    browser.clickElement("#groups td button");
    browser.waitForTexts("#group-topics td", List.of("telemetry-0500", "25", "12,500")::equals);
    server.fleet.resumption = new CompletableFuture<>();
    try {
      browser.waitForText("#group-dialog .banner:not([hidden])", "overdue");
      browser.waitForText("#group-dialog .stale", "12,500");
      browser.waitForText("#health", "no data");
      browser.saveScreenshot("overdue");
    } finally {
      server.fleet.resumption.complete(null);
    }
    browser.waitForText("#group-dialog .figures:not(.stale)", "12,500");
  }

  @Test
  void saysWhenAnActionsOutcomeIsUnknown() {
    browser.openPage(server.getUrl() + "#token=" + ConsoleServer.OPERATOR_TOKEN);
    browser.clickElement("#brokers td button");
    server.fleet.hasLeader = false;
    browser.clickElement("#action-submit");
    browser.waitForText("#action-error", "may still take effect. No controller leader answered");
    server.stopEndpoint();
    browser.clickElement("#action-submit");
    browser.waitForText("#action-error", "may still take effect. The controller at 127.0.0.1");
  }

  @Test
  void keepsEveryValueAndActionInViewOnAPhone() throws IOException {
    server.fleet.recordValue = "x".repeat(1024);
    browser.openPage(server.getUrl() + "#token=" + ConsoleServer.OPERATOR_TOKEN);
    browser.setScreenSize(375, 2700);
    browser.waitForText("#latency-chart strong", "ms");
    browser.clickElement("#topics td button");
    browser.clickElement("#partitions td button");
    browser.waitForText("#records td", server.fleet.recordValue);
    assertEquals(
        List.of(),
        browser.runScript(
            """
            return [...document.querySelectorAll('main, th, td, td button')]
                .filter(element => element.getBoundingClientRect().left < 0
                    || element.getBoundingClientRect().right > 375
                    || element.scrollWidth > element.clientWidth)
                .slice(0, 5).map(element => element.outerHTML);
            """));
    browser.saveScreenshot("phone");
  }

  @Test
  void marksItsDataAsStaleWhileNoLeaderAnswers() {
    browser.openPage(server.getUrl());
    browser.waitForText("#health", "healthy");
    server.fleet.hasLeader = false;
    browser.waitForText("#problems", "No controller leader answered.");
    browser.waitForText("#summary.stale", "120 brokers");
    server.fleet.hasLeader = true;
    browser.waitForText("main:not(.stale)", "Brokers");
    browser.waitForText("#health", "healthy");
  }
}
