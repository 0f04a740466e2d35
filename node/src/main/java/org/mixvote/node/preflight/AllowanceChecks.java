package org.mixvote.node.preflight;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.ShuffleScheme;
import org.mixvote.math.Scalar;
import org.mixvote.node.preflight.Finding.Verdict;
import org.mixvote.trustee.mixer.LinkProbe;

/**
 * Compares a mixer's cores and link with the least that the manifest implies: its step must fit the
 * allowance when its predecessor and relays withhold everything.
 */
record AllowanceChecks(int rollSize, ShuffleScheme scheme, int faultCount, Duration allowance) {
  /** A link that is needed at less than this rate is not measured. */
  private static final double NEGLIGIBLE_RATE_MBPS = 1;

  /** The part of the allowance above which a step leaves too little for other load. */
  private static final double WARNING_FRACTION = 0.9;

  static Optional<AllowanceChecks> find(Manifest manifest) {
    return manifest.getRules().cascade().allowanceMs().stream()
        .mapToObj(
            allowanceMs ->
                new AllowanceChecks(
                    manifest.getRollSize(),
                    manifest.getShuffleScheme(),
                    manifest.getLogIdentity().getFaultCount(),
                    Duration.ofMillis(allowanceMs)))
        .findFirst();
  }

  boolean needsLinkProbe() {
    return computeTransferSeconds(new LinkProbe.Rates(NEGLIGIBLE_RATE_MBPS, NEGLIGIBLE_RATE_MBPS))
        > allowance.toSeconds();
  }

  /** {@code computeTime} is that of one step over the whole roll. */
  List<Finding> checkStep(Duration computeTime, Optional<LinkProbe.Rates> rates) {
    double computeSeconds = computeTime.toMillis() / 1e3;
    double transferSeconds = rates.map(this::computeTransferSeconds).orElse(0.0);
    double fraction = (computeSeconds + transferSeconds) * 1e3 / allowance.toMillis();
    Finding speed =
        new Finding(
            "speed",
            Verdict.of(fraction > 1, fraction > WARNING_FRACTION),
            String.format(
                Locale.ROOT,
                "a step of %s ballots computes for %.1f s%s; the allowance is %s s",
                rollSize,
                computeSeconds,
                rates.isEmpty()
                    ? ""
                    : String.format(
                        Locale.ROOT, " and, without relays, transfers for %.1f s", transferSeconds),
                allowance.toSeconds()),
            "stop other programs, add cores or bandwidth, or ask the officials for a longer allowance_ms");
    return needsLinkProbe() ? List.of(checkLink(rates), speed) : List.of(speed);
  }

  private static Finding checkLink(Optional<LinkProbe.Rates> rates) {
    return new Finding(
        "link",
        Verdict.of(false, rates.isEmpty()),
        rates
            .map(
                measured ->
                    String.format(
                        Locale.ROOT,
                        "it receives at least %.0f Mbit/s and sends at least %.0f Mbit/s",
                        measured.downloadMbps(),
                        measured.uploadMbps()))
            .orElse("no other mixer answers a probe, so the speed check omits the link"),
        "repeat this once other mixers run, before the close");
  }

  private double computeTransferSeconds(LinkProbe.Rates rates) {
    RecordLayout list = RecordLayout.CIPHERTEXT_LIST;
    double listByteCount = (double) list.getRecordSize() * list.getRecordCount(rollSize);
    double replyByteCount = (double) Scalar.BYTE_COUNT * scheme.getReplyRecordCount(rollSize);
    // At worst the holder sends each chunk to its relay and to f + 1 replicas.
    int uploadCount = faultCount + 2;
    return (listByteCount / rates.downloadMbps()
            + uploadCount * (listByteCount + replyByteCount) / rates.uploadMbps())
        * Byte.SIZE
        / 1e6;
  }
}
