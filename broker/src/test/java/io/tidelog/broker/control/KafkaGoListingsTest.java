package io.tidelog.broker.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.tidelog.broker.network.ApiHandler;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.ClientStates;
import io.tidelog.broker.protocol.MalformedRequestException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaGoListingsTest {
  private static final ApiHandler REFUSING_HANDLER =
      _ -> CompletableFuture.failedFuture(Errors.NOT_COORDINATOR.exception());

  @Test
  void closesTheConnectionInsteadOfReturningAnError() {
    var loading =
        new ListGroupsResponseData().setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    for (ApiHandler handler :
        List.<ApiHandler>of(REFUSING_HANDLER, _ -> CompletableFuture.completedFuture(loading))) {
      assertInstanceOf(MalformedRequestException.class, listGroups(handler, 0, 2).exceptionNow());
    }
  }

  @Test
  void returnsACompleteListing() {
    var response =
        new ListGroupsResponseData()
            .setGroups(List.of(new ListGroupsResponseData.ListedGroup().setGroupId("group")));

    assertEquals(
        response, listGroups(_ -> CompletableFuture.completedFuture(response), 0, 2).resultNow());
  }

  /** The Java client would retry after a disconnect, and merge answers from before a move. */
  @ParameterizedTest(name = "ApiVersions {0}, ListGroups {1}")
  @CsvSource({"2,2", "-1,2", "0,5", "4,5"})
  void keepsTheErrorForOtherClients(int apiVersionsVersion, int version) {
    assertInstanceOf(
        NotCoordinatorException.class,
        listGroups(REFUSING_HANDLER, apiVersionsVersion, version).exceptionNow());
  }

  private static CompletableFuture<?> listGroups(
      ApiHandler handler, int apiVersionsVersion, int version) {
    ClientState client = ClientStates.createClient();
    client.recordHandshake((short) apiVersionsVersion, "", "");
    var body = new ListGroupsRequest(new ListGroupsRequestData(), (short) version);
    return KafkaGoListings.wrapHandler(handler)
        .handleRequest(ClientStates.createRequest(client, "", body));
  }
}
