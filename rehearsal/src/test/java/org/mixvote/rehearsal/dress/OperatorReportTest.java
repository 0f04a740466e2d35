package org.mixvote.rehearsal.dress;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.mixvote.client.status.ElectionStatus.CascadeStep;
import org.mixvote.client.status.ElectionStatus.Node;
import org.mixvote.client.status.ElectionStatus.TrusteeStatus;

class OperatorReportTest {
  private static final Node MIXER = new Node("mixer", 0);
  private static final List<CascadeStep> STEPS =
      List.of(
          new CascadeStep(MIXER, 0, 0, 13_000L, "expired", null),
          new CascadeStep(new Node("mixer", 1), 0, 13_000, 14_000L, "rejected", "proof"),
          new CascadeStep(MIXER, 1, 14_000, 14_500L, "voided", null),
          new CascadeStep(MIXER, 1, 15_000, 17_000L, "accepted", null));

  @Test
  void separatesTheAcceptedStepFromLostLeases() {
    assertThat(describeNode(MIXER, "accepted"))
        .isEqualTo(new OperatorReport("mixer", 0, "Name", "accepted", 2000L, 13_500, null));
    assertThat(describeNode(new Node("mixer", 1), "excluded"))
        .isEqualTo(new OperatorReport("mixer", 1, "Name", "excluded", null, 1000, null));
  }

  @Test
  void callsOnlyAMixerAbsent() {
    assertThat(describeNode(new Node("mixer", 2), "absent").cascade()).isEqualTo("absent");
    assertThat(describeNode(new Node("replica", 0), "absent").cascade()).isEqualTo("no_lease");
  }

  private static OperatorReport describeNode(Node node, String cascade) {
    TrusteeStatus trustee = new TrusteeStatus(node, "confirmed", "not_required", cascade, false);
    return OperatorReport.describeOperator("Name", trustee, STEPS, null);
  }
}
