package io.tidelog.broker.forwarding;

import io.tidelog.broker.compatibility.ClientTrait;
import io.tidelog.broker.network.ClientRouting;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.KafkaRequest;
import io.tidelog.broker.network.ListenerAddressSettings;
import io.tidelog.broker.protocol.ClusterNodes;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Homes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.apache.kafka.common.requests.RequestHeader;

/** Decides whether a client has a home broker, and which. All brokers agree on both. Immutable. */
public final class HomeSelector {
  private final Map<String, ClientRouting> routingByListener;
  private final Set<String> ownerClientIds;
  private final boolean reader;

  public HomeSelector(Settings settings) {
    this(settings, false);
  }

  private HomeSelector(Settings settings, boolean reader) {
    this.reader = reader;
    routingByListener = settings.getValue(ListenerAddressSettings.ROUTING);
    ownerClientIds = Set.copyOf(settings.getValue(ListenerAddressSettings.OWNER_CLIENT_IDS));
  }

  /** A reader is a home for the requests of every client, since its clients know no owner. */
  public static HomeSelector forReader() {
    return new HomeSelector(new Settings(Map.of()), true);
  }

  /**
   * Returns the broker that Metadata and FindCoordinator name for everything, or nothing if the
   * client goes to each owner.
   */
  public OptionalInt findHome(ClusterView view, KafkaRequest request) {
    ClientState client = request.client();
    if (!RequestForwarder.isEnabled(view) || !needsHome(client, request.context().header)) {
      return OptionalInt.empty();
    }
    Broker home =
        view.selectHome(
            Homes.computeSlot(client.getAddress().getAddress(), request.context().clientId()),
            broker -> ClusterNodes.findAddress(broker, client.getListenerName()) != null);
    return home == null ? OptionalInt.empty() : OptionalInt.of(home.brokerId());
  }

  /** Returns false if no later request can give the client a home. */
  boolean mayNeedHome(ClientState client) {
    return !client.isForwarded()
        && (getRouting(client) == ClientRouting.HOME
            || !client.hasTrait(ClientTrait.ROUTES_TO_OWNER));
  }

  boolean needsHome(ClientState client, RequestHeader header) {
    ClientRouting routing = getRouting(client);
    String clientId = header.clientId();
    if (routing == ClientRouting.AUTO && clientId != null && ownerClientIds.contains(clientId)) {
      return false;
    }
    return mayNeedHome(client)
        && (routing != ClientRouting.OWNER
            || client.getProfile().hasTrait(ClientTrait.NEEDS_HOME_ON_EVERY_LISTENER, header));
  }

  /**
   * Returns the slot of each connection that uses this broker as a home, and not only for Metadata.
   */
  List<Integer> listSlots(List<ClientState> clients) {
    List<Integer> slots = new ArrayList<>();
    for (ClientState client : clients) {
      RequestHeader header = client.findLastHeader();
      if (header != null
          && (client.isHomed() || (client.usesCoordinator() && needsHome(client, header)))) {
        slots.add(Homes.computeSlot(client.getAddress().getAddress(), header.clientId()));
      }
    }
    return slots;
  }

  private ClientRouting getRouting(ClientState client) {
    return reader
        ? ClientRouting.HOME
        : routingByListener.getOrDefault(client.getListenerName(), ClientRouting.AUTO);
  }
}
