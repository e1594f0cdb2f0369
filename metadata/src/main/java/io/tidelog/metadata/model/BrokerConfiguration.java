package io.tidelog.metadata.model;

import io.tidelog.common.Address;
import java.util.Map;

/**
 * The settings of a broker that other nodes need.
 *
 * @param addressesByListener the advertised addresses of the listeners besides the default one
 * @param topicDefaults the topic defaults of the broker's settings, under the topic settings' names
 */
public record BrokerConfiguration(
    Map<String, Address> addressesByListener, Map<String, String> topicDefaults) {
  public static final BrokerConfiguration EMPTY = new BrokerConfiguration(Map.of(), Map.of());
}
