package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.common.Address;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Reader;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListenerDefinitionTest {
  @ParameterizedTest
  @ValueSource(ints = {7, Reader.FIRST_NODE_ID + 7})
  void addsTheConfiguredIdOfABrokerOrReader(int nodeId) {
    Settings settings = createSettings(nodeId);

    assertEquals(9007, ListenerDefinition.listListeners(settings).getLast().port());
    assertEquals(
        Map.of("EXTERNAL", new Address("proxy", 60_007)),
        ListenerDefinition.getAdvertisedAddresses(settings));
  }

  @Test
  void refusesASumThatIsNoPort() {
    assertThrows(
        ConfigurationException.class,
        () -> ListenerDefinition.getAdvertisedAddresses(createSettings(5536)));
  }

  private static Settings createSettings(int nodeId) {
    return new Settings(
        Map.of(
            "node.id", Integer.toString(nodeId),
            "kafka.listeners", "EXTERNAL://127.0.0.1:9000+id",
            "kafka.advertised.listeners", "EXTERNAL://proxy:60000+id"));
  }
}
