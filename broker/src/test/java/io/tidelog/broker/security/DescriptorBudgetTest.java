package io.tidelog.broker.security;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DescriptorBudgetTest {
  private final DescriptorBudget budget = new DescriptorBudget(2000);
  private int clientCount;
  private int tunnelCount;

  @ParameterizedTest
  @CsvSource({"5000, 0, 1750, 250", "0, 5000, 250, 1750", "1, 4, 350, 1650"})
  void admitsBothKindsWithinOneTotal(
      int clientsPerRound, int tunnelsPerRound, int expectedClientCount, int expectedTunnelCount) {
    for (int round = 0; round < 1000; round++) {
      addConnections(clientsPerRound, tunnelsPerRound);
    }
    addConnections(5000, 5000);

    assertEquals(expectedClientCount, clientCount);
    assertEquals(expectedTunnelCount, tunnelCount);
  }

  private void addConnections(int addedClientCount, int addedTunnelCount) {
    clientCount +=
        Math.clamp(budget.getMaxClientCount(tunnelCount) - clientCount, 0, addedClientCount);
    tunnelCount +=
        Math.clamp(budget.getMaxTunnelCount(clientCount) - tunnelCount, 0, addedTunnelCount);
    assertTrue(clientCount + tunnelCount <= budget.totalCount());
  }
}
