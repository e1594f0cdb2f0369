package io.tidelog.broker.control;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.ClientStates;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlatformaticListingsTest {
  @ParameterizedTest(name = "software {0}, ListGroups {1}, {2}")
  @CsvSource({
    ", 5, NOT_COORDINATOR, REASSIGNMENT_IN_PROGRESS",
    "platformatic-kafka, 5, NOT_COORDINATOR, REASSIGNMENT_IN_PROGRESS",
    ", 5, COORDINATOR_LOAD_IN_PROGRESS, COORDINATOR_LOAD_IN_PROGRESS",
    ", 2, NOT_COORDINATOR, NOT_COORDINATOR",
    "apache-kafka-java, 5, NOT_COORDINATOR, NOT_COORDINATOR"
  })
  void replacesOnlyTheErrorThatMustFailTheWholeListing(
      String softwareName, short version, Errors error, Errors expected) {
    ClientState client = ClientStates.createClient();
    if (softwareName != null) {
      client.recordHandshake((short) 3, softwareName, "1");
    }
    var body = new ListGroupsRequest(new ListGroupsRequestData(), version);

    var response =
        PlatformaticListings.wrapHandler(_ -> CompletableFuture.failedFuture(error.exception()))
            .handleRequest(ClientStates.createRequest(client, "", body));

    assertEquals(expected, Errors.forException(response.exceptionNow()));
  }
}
