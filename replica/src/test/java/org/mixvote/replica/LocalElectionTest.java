package org.mixvote.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mixvote.election.participant.Address;

class LocalElectionTest {
  @Test
  void allocatesNoPortTwice() throws IOException {
    List<Address> addresses = new ArrayList<>();
    while (addresses.size() < 500) {
      addresses.addAll(LocalElection.findFreeAddresses(4));
    }
    assertThat(addresses).map(Address::port).doesNotHaveDuplicates();
  }
}
