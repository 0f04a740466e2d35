package org.mixvote.trustee.mixer;

import java.nio.file.Path;
import java.util.OptionalInt;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;

/**
 * What a mixer's operator supplies.
 *
 * @param dataDirectory created if absent
 * @param linkRateMbps the rate of the link's slower direction, or empty if the mixer measures it
 * @param alwaysMeasuresLink whether it does so even if the roll is too small for the rate to matter
 */
public record MixerConfiguration(
    Manifest manifest,
    AddressSource addresses,
    KeyFile key,
    Path dataDirectory,
    OptionalInt linkRateMbps,
    boolean alwaysMeasuresLink) {
  public MixerConfiguration(
      Manifest manifest, AddressSource addresses, KeyFile key, Path dataDirectory) {
    this(
        manifest,
        addresses,
        key,
        dataDirectory,
        OptionalInt.empty(),
        /* alwaysMeasuresLink= */ false);
  }

  public MixerConfiguration {
    if (key.getRole() != Role.MIXER) {
      throw new VerificationException(
          "manifest.participant", "the key file has role " + key.getRole() + ", expected mixer");
    }
    manifest.requireTrustee(key);
    addresses
        .getAddressBook()
        .requireCounts(manifest.getReplicas().size(), manifest.getMixers().size());
  }

  Address getNodeAddress() {
    return addresses.getAddressBook().getNodeListener(manifest.requireTrustee(key));
  }
}
