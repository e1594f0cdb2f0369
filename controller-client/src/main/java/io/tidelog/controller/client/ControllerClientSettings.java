package io.tidelog.controller.client;

import io.tidelog.common.Address;
import io.tidelog.common.settings.Setting;
import java.util.List;

/** The settings with which any node finds the controllers. */
public final class ControllerClientSettings {
  /** The supported sizes of the quorum. */
  public static final List<Integer> CONTROLLER_COUNTS = List.of(1, 3, 5);

  public static final Setting<List<Address>> CONTROLLER_ADDRESSES =
      Setting.ofList(
          "controller.addresses",
          null,
          "The RPC addresses of all controllers (1, 3 or 5), in the order of their node.id, which starts at 0.",
          Address::parseAddress);

  private ControllerClientSettings() {}
}
