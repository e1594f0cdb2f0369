package io.tidelog.system.console;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.admin.Polling;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterStatus.Event;
import io.tidelog.metadata.model.ClusterStatus.EventType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The page must not present old, partial or unverified state as current. */
class ConsoleAccuracyTest {
  /** Over twice the page's longest polling interval. */
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(7);

  @AutoClose private static Browser browser;
  @AutoClose private final ConsoleServer server = new ConsoleServer(Map.of());

  @BeforeAll
  static void startBrowser() {
    browser = new Browser();
  }

  @Test
  void showsNoLatencyWhileNoBrokerAnswers() {
    browser.openPage(server.getUrl());
    browser.waitForText("#latency-chart strong", "ms");
    server.fleet.brokersAnswer = false;
    browser.waitForTexts("#fleet .unresponsive", texts -> texts.size() == FakeFleet.BROKER_COUNT);

    assertEquals(List.of("–", "–"), browser.getTexts("#latency-chart strong"));
    assertEquals(Set.of("–"), Set.copyOf(browser.getTexts(".legend strong, #cost")));
  }

  @Test
  void stopsReportingTheDrainOfAFencedBroker() {
    browser.openPage(server.getUrl() + "#token=" + ConsoleServer.OPERATOR_TOKEN);
    browser.clickElement("#brokers td button");
    browser.clickElement("#action-submit");
    browser.waitForText("#action-result", "Broker 0 is draining");
    server.fleet.failedBrokerId = 0;
    browser.waitForText("#problems", "There is no answer from broker 0.");

    assertTextDisappears("#action-result", "is draining");
  }

  @Test
  void dropsNoGroupWithoutMarkingTheListAsIncomplete() {
    browser.openPage(server.getUrl());
    browser.waitForText("#groups .note", "of 500");
    server.fleet.brokersAnswer = false;

    assertFalse(
        Polling.pollUntil(
            REFRESH_TIMEOUT,
            () -> browser.getTexts("#groups tbody tr, #offsets-error:not([hidden])").isEmpty()),
        "The groups left the table without an error banner");
  }

  @Test
  void showsTheFirstMatchesOfANewFilter() {
    browser.openPage(server.getUrl());
    browser.waitForText("#topics .note", "Rows 1 to 250 of 1,600");
    browser.clickElement("#topics .note button:last-child");
    browser.typeText("#topic-filter", "telemetry-0");
    browser.waitForText("#topics .note", "of 999");

    assertEquals(List.of("Rows 1 to 250 of 999"), browser.getTexts("#topics .note span"));
  }

  @Test
  void rejectsAWrongTokenInALink() {
    browser.openPage(server.getUrl() + "#token=wrong");

    assertTextDisappears("#sign-in", "Sign out");
    browser.waitForText("dialog[open] #action-error", "The token is wrong");
  }

  @Test
  void showsNoTotalThatLacksARunningBroker() {
    browser.openPage(server.getUrl());
    browser.waitForText("#throughput-chart strong", "GB/s");

    server.fleet.unresponsiveBrokerId = 0;
    browser.waitForTexts("#fleet .unresponsive", texts -> texts.size() == 1);

    assertEquals(List.of("–", "–"), browser.getTexts("#throughput-chart strong"));
    assertEquals(
        Set.of("–"), Set.copyOf(browser.getTexts("#brokers td:nth-child(7)")), "share of load");
  }

  @Test
  void computesRatesOverTheIntervalBetweenScrapes() {
    server.fleet.nextProbeDelayMs.set(1000);
    browser.openPage(server.getUrl());
    browser.waitForText("#throughput-chart strong", "GB/s");

    assertEquals(List.of("3 GB/s", "9 GB/s"), browser.getTexts("#throughput-chart strong"));
    assertEquals(
        "10 GB/s", browser.getTexts("#throughput-chart text").get(2), "maximum of the scale");
  }

  @Test
  void showsTheLoadOfABrokerThatHasNotReportedToANewLeader() {
    server.fleet.hasLoadReports = false;
    browser.openPage(server.getUrl());
    browser.waitForText("#latency-chart strong", "ms");

    assertEquals(
        List.of("333", "25 MB/s", "75 MB/s", "0.8%", "3.96 ms", "33.3%", "256 MiB"),
        browser.getTexts("#brokers tbody tr:first-child td.number"));
  }

  @Test
  void keepsKnownGroupsWithoutLagWhileTheirCoordinatorDoesNotAnswer() {
    browser.openPage(server.getUrl());
    browser.waitForText("#groups .note", "of 500");

    server.fleet.brokersAnswer = false;
    browser.waitForText("#groups-warning:not([hidden])", "may be missing");
    assertEquals(List.of("Rows 1 to 250 of 500"), browser.getTexts("#groups .note span"));
    assertEquals(Set.of("–"), Set.copyOf(browser.getTexts("#groups td.number")));

    server.fleet.brokersAnswer = true;
    browser.waitForTexts("#groups-warning:not([hidden])", List::isEmpty);
  }

  @Test
  void followsADrainThroughCancellationAndCompletion() {
    browser.openPage(server.getUrl() + "#token=" + ConsoleServer.OPERATOR_TOKEN);
    browser.clickElement("#brokers td button");
    browser.clickElement("#action-submit");
    browser.waitForText("#action-result", "Broker 0 is draining");

    server.fleet.phaseByBrokerId.clear();
    assertTextDisappears("#action-result", "is draining");
    browser.waitForText("#action-result", "cancelled");

    server.fleet.phaseByBrokerId.put(0, Broker.Phase.DRAINED);
    browser.waitForText("#action-result", "Broker 0 has drained.");
  }

  @Test
  void reportsTheDrainOfABrokerThatRestartsBetweenTwoPolls() {
    browser.openPage(server.getUrl() + "#token=" + ConsoleServer.OPERATOR_TOKEN);
    // Broker 3 has earlier DRAIN events.
    browser.clickElement("#brokers tbody tr:nth-child(4) button");
    browser.clickElement("#action-submit");
    browser.waitForText("#action-result", "Broker 3 is draining");

    server.fleet.phaseByBrokerId.clear();
    server.fleet.newEvents.add(new Event(EventType.DRAIN, System.currentTimeMillis(), 0, 3, 333));

    browser.waitForText("#action-result", "Broker 3 has drained.");
  }

  @Test
  void reportsABlockedAndACancelledMove() {
    openMoveDialog();
    browser.clickElement("#action-submit");
    browser.waitForText("#action-result", "is moving");

    server.fleet.failedBrokerId = 0;
    assertTextDisappears("#action-result", "is moving");
    browser.waitForText("#action-result", "blocked");

    server.fleet.reassignments.clear();
    browser.waitForText("#action-result", "cancelled");
  }

  @Test
  void reportsACompletedMove() {
    openMoveDialog();
    browser.clickElement("#action-submit");
    browser.waitForText("#action-result", "is moving");

    server.fleet.completeMoves();

    browser.waitForText("#action-result", "has moved");
  }

  @Test
  void dimsTheMoveTargetsWhenTheControllerStops() {
    openMoveDialog();

    server.stopEndpoint();
    browser.waitForText("#health", "no data");

    assertEquals(1, browser.getTexts(".stale #target").size());
  }

  @Test
  void disablesAMoveTargetThatFails() {
    openMoveDialog();

    server.fleet.failedBrokerId = 5;
    browser.waitForText("#problems", "There is no answer from broker 5.");

    assertEquals(List.of("Broker 5 (unavailable)"), browser.getTexts("#target option:disabled"));
  }

  /** Opens the dialog for a partition of broker 1. Broker 0 is the selected target. */
  private void openMoveDialog() {
    browser.openPage(server.getUrl() + "#token=" + ConsoleServer.OPERATOR_TOKEN);
    browser.waitForText("#summary", "120 brokers");
    browser.clickElement("#topics td button");
    browser.clickElement("#partitions td button:nth-child(2)");
  }

  private static void assertTextDisappears(String selector, String text) {
    assertTrue(
        Polling.pollUntil(
            REFRESH_TIMEOUT, () -> !browser.getTexts(selector).getFirst().contains(text)),
        () -> selector + " still has texts=" + browser.getTexts(selector));
  }
}
