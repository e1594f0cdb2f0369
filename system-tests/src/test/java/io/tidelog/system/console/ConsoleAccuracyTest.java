package io.tidelog.system.console;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.admin.Polling;
import io.tidelog.common.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
  @ExpectedFailure(bug = "console-1")
  void showsNoLatencyWhileNoBrokerAnswers() {
    browser.openPage(server.getUrl());
    browser.waitForText("#latency-chart strong", "ms");
    server.fleet.brokersAnswer = false;
    browser.waitForTexts("#fleet .unresponsive", texts -> texts.size() == FakeFleet.BROKER_COUNT);

    assertEquals(List.of("–", "–"), browser.getTexts("#latency-chart strong"));
  }

  @Test
  @ExpectedFailure(bug = "console-3", deterministic = false)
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
  @ExpectedFailure(bug = "console-4", deterministic = false)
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
  @ExpectedFailure(bug = "console-5")
  void showsTheFirstMatchesOfANewFilter() {
    browser.openPage(server.getUrl());
    browser.waitForText("#topics .note", "Rows 1 to 250 of 1,600");
    browser.clickElement("#topics .note button:last-child");
    browser.typeText("#topic-filter", "telemetry-0");
    browser.waitForText("#topics .note", "of 999");

    assertEquals(List.of("Rows 1 to 250 of 999"), browser.getTexts("#topics .note span"));
  }

  @Test
  @ExpectedFailure(bug = "console-5")
  void rejectsAWrongTokenInALink() {
    browser.openPage(server.getUrl() + "#token=wrong");

    assertTextDisappears("#sign-in", "Sign out");
  }

  private static void assertTextDisappears(String selector, String text) {
    assertTrue(
        Polling.pollUntil(
            REFRESH_TIMEOUT, () -> !browser.getTexts(selector).getFirst().contains(text)),
        () -> selector + " still has texts=" + browser.getTexts(selector));
  }
}
