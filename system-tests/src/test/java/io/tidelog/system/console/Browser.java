package io.tidelog.system.console;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.admin.Polling;
import io.tidelog.system.Programs;
import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.logging.Level;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium that resolves no host name. Selectors are CSS. */
final class Browser implements AutoCloseable {
  private final ChromeDriver driver;

  Browser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(Programs.requireProgram("chromium").toFile())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--disable-dev-shm-usage",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE 127.0.0.2",
                "--window-size=1440,1300");
    // Tests sign their own certificates.
    options.setAcceptInsecureCerts(true);
    // Chromium refuses to start as root with its sandbox.
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Programs.requireProgram("chromedriver").toFile())
                .build(),
            options);
  }

  /** Loads {@code url} in a new tab, which has no token. */
  void openPage(String url) {
    String previousTab = driver.getWindowHandle();
    String tab = driver.switchTo().newWindow(WindowType.TAB).getWindowHandle();
    driver.switchTo().window(previousTab).close();
    driver.switchTo().window(tab);
    listErrors();
    driver.get(url);
  }

  /** Emulates a screen until the next page is opened. */
  void setScreenSize(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", true));
  }

  String getUrl() {
    return driver.getCurrentUrl();
  }

  /** Reads all matches at once, because the page replaces elements between two calls. */
  List<String> getTexts(String selector) {
    return ((List<?>)
            runScript(
                "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)",
                selector))
        .stream().map(String.class::cast).toList();
  }

  void waitForTexts(String selector, Predicate<List<String>> condition) {
    assertTrue(
        Polling.pollUntil(TestCluster.TIMEOUT, () -> condition.test(getTexts(selector))),
        () ->
            "%s has texts=%s, and the page has errors=%s"
                .formatted(selector, getTexts(selector), getTexts(".error:not([hidden])")));
  }

  /** Waits until a match of {@code selector} contains {@code expected}. */
  void waitForText(String selector, String expected) {
    waitForTexts(selector, texts -> texts.stream().anyMatch(text -> text.contains(expected)));
  }

  void clickElement(String selector) {
    waitForTexts(selector, texts -> !texts.isEmpty());
    driver.findElement(By.cssSelector(selector)).click();
  }

  void typeText(String selector, String text) {
    var input = driver.findElement(By.cssSelector(selector));
    input.clear();
    input.sendKeys(text);
  }

  Object runScript(String script, Object... arguments) {
    return driver.executeScript(script, arguments);
  }

  /** Returns the script errors, policy violations and failed requests since the last call. */
  List<String> listErrors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .filter(entry -> entry.getLevel().equals(Level.SEVERE))
        .map(LogEntry::getMessage)
        .toList();
  }

  void saveScreenshot(String name) throws IOException {
    Files.write(
        Files.createDirectories(Path.of("target", "screenshots")).resolve(name + ".png"),
        driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
