package io.tidelog.system.console;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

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
  void showsAGroupIdAsText() {
    browser.openPage(server.getUrl());
    browser.waitForTexts(
        "#groups tbody tr:first-child td",
        List.of(FakeFleet.MARKUP_GROUP, "25", "500", "12,500")::equals);
    assertEquals(List.of(), browser.getTexts("#markup, #groups img"));
  }

  @Test
  void filtersAndSortsRowsThatAreNotShown() {
    browser.openPage(server.getUrl());
    browser.typeText("#topic-filter", "TRY-1599");
    browser.waitForTexts("#topics td.name", List.of("telemetry-1599")::equals);
    browser.clickElement("#groups th:last-child button");
    browser.waitForTexts("#groups tbody tr:first-child td.name", List.of("group-1")::equals);
  }

  @Test
  void drainsOnlyWithTheOperatorToken() throws IOException {
    browser.openPage(server.getUrl());
    browser.clickElement("#brokers tbody tr:nth-child(3) button");
    browser.typeText("#token", ConsoleServer.READ_TOKEN);
    browser.clickElement("#action-submit");
    browser.waitForText("#action-error", "needs the token of http.operator.token");
    assertEquals(List.of(), server.fleet.actions);
    browser.saveScreenshot("drain");

    browser.typeText("#token", ConsoleServer.OPERATOR_TOKEN);
    browser.clickElement("#action-submit");
    browser.waitForText("#sign-in", "Sign out");
    assertEquals(List.of("drain 2"), server.fleet.actions);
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
        List.of("3", "10", "0", "1,000,000", "Move")::equals);
    browser.clickElement("#partitions tbody tr:nth-child(4) button");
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
    browser.waitForText("#health", "1 broker unresponsive");
    assertEquals(1, browser.getTexts("#fleet .unresponsive[title^='Broker 97:']").size());
    browser.saveScreenshot("failure");
  }

  @Test
  void marksItsDataAsStaleWhileNoLeaderAnswers() {
    browser.openPage(server.getUrl());
    browser.waitForText("#health", "healthy");
    server.fleet.hasLeader = false;
    browser.waitForText("#connection-error:not([hidden])", "No controller leader answered.");
    assertEquals(List.of("no data"), browser.getTexts("#health"));
    server.fleet.hasLeader = true;
    browser.waitForText("main:not(.stale)", "Brokers");
    browser.waitForText("#health", "healthy");
  }
}
