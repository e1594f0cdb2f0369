package io.tidelog.controller.client;

import io.tidelog.common.Address;
import io.tidelog.common.settings.Setting;
import java.util.List;

/** The settings with which any node finds the controllers. */
public final class ControllerClientSettings {
  public static final Setting<List<Address>> CONTROLLER_ADDRESSES =
      Setting.ofList(
          "controller.addresses",
          null,
          "The RPC addresses of all controllers (1 or 3), in the order of their node.id, which starts at 0.",
          Address::parseAddress);

  private ControllerClientSettings() {}
}
