package io.tidelog.cli.health;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.channel.EventLoopGroup;
import io.tidelog.cloud.service.VolumeRequest;
import io.tidelog.cloud.service.VolumeResponse;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.RpcServer;
import io.tidelog.rpc.Transport;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServiceProbesTest {
  @ParameterizedTest
  @CsvSource({"NOT_FOUND, available", "UNAVAILABLE, unavailable"})
  void judgesAVolumeServiceByAVolumeRequest(VolumeException.Kind kind, String expectedState) {
    EventLoopGroup group = Transport.createGroup("test", 1);
    var defaults = new Settings(Map.of());
    try (var server = new RpcServer(group, defaults);
        var client = new RpcClient(group.next(), defaults)) {
      server.addHandler(
          VolumeRequest.METHOD,
          (VolumeRequest _) ->
              CompletableFuture.completedFuture(new VolumeResponse.Failed(kind, "test")));
      String address = server.startListening(0).toString();
      var settings =
          new Settings(
              Map.of("controller.addresses", address, "volume.service.addresses", address));

      try (var probes = new ServiceProbes(settings, client)) {
        assertEquals(expectedState, probes.startProbes().getLast().join().state());
      }
    } finally {
      Transport.closeGroup(group);
    }
  }
}
