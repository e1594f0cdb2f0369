package io.tidelog.cli.config;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.ProductClasses;
import io.tidelog.common.settings.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class SettingsCatalogTest {
  @Test
  void hasEverySettingThatAModuleDefines() {
    List<String> missingSettings =
        ProductClasses.ALL.stream()
            .flatMap(
                type ->
                    new SettingsCatalog.Section("", List.of(type.reflect()))
                        .listSettings().stream())
            .map(Setting::key)
            .filter(key -> SettingsCatalog.findSetting(key) == null)
            .toList();
    assertEquals(
        List.of(),
        missingSettings,
        "Add the classes that define these settings to SettingsCatalog.SECTIONS");
  }

  @Test
  void everyKeyHasAnEnvironmentVariableAndAValidDefault() {
    SettingsCatalog.SECTIONS.stream()
        .flatMap(section -> section.listSettings().stream())
        .forEach(
            setting -> {
              assertTrue(setting.key().matches("[a-z0-9]+(\\.[a-z0-9]+)+"), setting.key());
              if (setting.defaultText() != null) {
                SettingsCatalog.validateEntry(setting.key(), setting.defaultText(), "Default");
              }
            });
  }

  @Test
  void theReferenceIsCurrent() throws IOException {
    assertEquals(
        SettingsReference.renderMarkdown(),
        Files.readString(Path.of("../docs/reference/configuration.md")),
        "Run ./tidelog settings > docs/reference/configuration.md");
  }
}
