package io.tidelog.log.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.log.api.AppendResult.Status;
import org.junit.jupiter.api.Test;

class BatchAdmissionTest {
  private static final long OLD_PRODUCER_ID = 5;
  private static final long NEW_PRODUCER_ID = 10;

  private final StateFixture fixture = new StateFixture(StateFixture.createLargeBudget(), 0);

  @Test
  void aProducerContinuesInARestoredTopicAfterWritingToItsSuccessor() {
    assertEquals(Status.APPENDED, fixture.appendIdempotent(OLD_PRODUCER_ID, 0));
    assertEquals(Status.OUT_OF_ORDER_SEQUENCE, fixture.appendIdempotent(OLD_PRODUCER_ID, 7, true));

    fixture.state.setMinContinuousProducerId(NEW_PRODUCER_ID);

    assertEquals(Status.DUPLICATE, fixture.appendIdempotent(OLD_PRODUCER_ID, 0, true));
    assertEquals(Status.UNKNOWN_SEQUENCE, fixture.appendIdempotent(OLD_PRODUCER_ID, 7, false));
    assertEquals(Status.APPENDED, fixture.appendIdempotent(OLD_PRODUCER_ID, 7, true));
    fixture.changeOwner();
    assertEquals(Status.DUPLICATE, fixture.appendIdempotent(OLD_PRODUCER_ID, 7, true));
    assertEquals(Status.APPENDED, fixture.appendIdempotent(OLD_PRODUCER_ID, 8));
  }

  /**
   * The producer's new records at sequence 1 are refused, and it will send sequence 2 again too.
   */
  @Test
  @ExpectedFailure(bug = "integrations-4")
  void appendsNoBatchBehindAReusedSequenceInARestoredTopic() {
    assertEquals(Status.APPENDED, fixture.appendIdempotent(OLD_PRODUCER_ID, 0));
    assertEquals(Status.APPENDED, fixture.appendIdempotent(OLD_PRODUCER_ID, 1));
    fixture.state.setMinContinuousProducerId(NEW_PRODUCER_ID);
    assertEquals(Status.DUPLICATE, fixture.appendIdempotent(OLD_PRODUCER_ID, 1, false));

    assertEquals(Status.UNKNOWN_SEQUENCE, fixture.appendIdempotent(OLD_PRODUCER_ID, 2, false));
  }

  @Test
  void aProducerFromAfterTheRestorationCannotSkipSequences() {
    fixture.state.setMinContinuousProducerId(NEW_PRODUCER_ID);

    assertEquals(Status.APPENDED, fixture.appendIdempotent(NEW_PRODUCER_ID, 0));
    assertEquals(Status.OUT_OF_ORDER_SEQUENCE, fixture.appendIdempotent(NEW_PRODUCER_ID, 7, true));
    assertEquals(Status.APPENDED, fixture.appendIdempotent(OLD_PRODUCER_ID, 3, true));
  }
}
