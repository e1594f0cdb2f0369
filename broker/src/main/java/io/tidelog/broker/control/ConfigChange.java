package io.tidelog.broker.control;

import java.util.List;
import java.util.Map;

/** A change to the settings of one resource. The keys of {@code updates} have been validated. */
public record ConfigChange(
    String resourceName, Map<String, String> updates, List<String> removedKeys) {}
