package org.mixvote.transport.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.mixvote.transport.http.ListenerLimits;

class DescriptorBudgetTest {
  @ParameterizedTest
  @CsvSource({"1536, 12", "4096, 47", "20000, 47", "131072, 47", "1048576, 200"})
  void fullListenersLeaveDescriptorsForStorageAndPeers(long limit, int trusteeCount)
      throws IOException {
    DescriptorBudget budget = new DescriptorBudget(limit, trusteeCount);
    budget.requireSufficientLimit(true);

    int socketCount =
        Stream.of(
                budget.getPublicLimits(),
                budget.getNodeLimits(),
                budget.getConsensusLimits(),
                DescriptorBudget.ADMIN_LIMITS)
            .mapToInt(ConnectionLimits::countDescriptors)
            .sum();
    assertThat(limit - socketCount).isGreaterThanOrEqualTo(256 + 20L * trusteeCount);
  }

  @ParameterizedTest
  @CsvSource({"256, 2048, 8192", "12288, 50000, 16384"})
  void smallHeapReducesThePublicListener(
      long heapMebibytes, int connectionCount, int transferCount) {
    ListenerLimits limits = ListenerLimits.PUBLIC.fitToHeap(heapMebibytes << 20);
    assertThat(limits.connections().maximumCount()).isEqualTo(connectionCount);
    assertThat(limits.maximumTransferCount()).isEqualTo(transferCount);
  }

  @Test
  void refusesALimitThatClientsCouldExhaust() {
    assertThatThrownBy(() -> new DescriptorBudget(1024, 47).requireSufficientLimit(false))
        .hasMessageContaining("the limit of 1024 open files is too low");
  }
}
