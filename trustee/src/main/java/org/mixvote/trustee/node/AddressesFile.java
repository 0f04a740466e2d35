package org.mixvote.trustee.node;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.UrlAuthority;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Address;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.AddressSource;
import org.mixvote.election.participant.TrusteeId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The addresses file of a running node. A peer's new address takes effect without a restart. */
public final class AddressesFile implements AddressSource, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AddressesFile.class);

  private final ReloadedValue<AddressBook> addresses;

  private AddressesFile(ReloadedValue<AddressBook> addresses) {
    this.addresses = addresses;
  }

  /** Reads {@code file}, which must list every node of {@code manifest}. */
  public static AddressBook readAddresses(Path file, Manifest manifest) throws IOException {
    AddressBook addresses = AddressBook.read(file);
    addresses.requireCounts(manifest.getReplicas().size(), manifest.getMixers().size());
    for (URI url : addresses.getPublicUrls()) {
      if (UrlAuthority.ofHttpUrl(url).host().startsWith("[")) {
        throw new MalformedDataException(
            "%s: public_url is %s, expected a host name: the voting page's content security policy cannot admit an IPv6 address"
                .formatted(file, url));
      }
    }
    return addresses;
  }

  public static AddressesFile watchFile(Path file, Manifest manifest, TrusteeId self)
      throws IOException {
    ReloadedValue<AddressBook> addresses =
        new ReloadedValue<>(file.toString(), () -> readAddresses(file, manifest));
    List<Address> boundAddresses = addresses.getValue().getListeners(self);
    addresses.startPolling(
        changed -> {
          if (!changed.getListeners(self).equals(boundAddresses)) {
            LOGGER.warn("{} keeps listening on {} until it is restarted", self, boundAddresses);
          }
        });
    return new AddressesFile(addresses);
  }

  @Override
  public AddressBook getAddressBook() {
    return addresses.getValue();
  }

  @Override
  public boolean isStale() {
    return addresses.isStale();
  }

  @Override
  public void close() {
    addresses.close();
  }
}
