package org.mixvote.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortAllocatorTest {
  @Test
  void blocksEndBelowTheEphemeralRangeWhereverOneFits() {
    assertThat(PortAllocator.countBlocks(16_384)).isEqualTo(152);
    assertThat(PortAllocator.countBlocks(2100)).isEqualTo(10);
    assertThat(PortAllocator.countBlocks(1024)).isEqualTo(PortAllocator.countBlocks(32_768));
  }

  @Test
  void twoAllocatorsReturnNoPortTwice() throws IOException {
    List<Integer> ports = new ArrayList<>();
    try (PortAllocator first = new PortAllocator();
        PortAllocator second = new PortAllocator()) {
      while (ports.size() < 5000) {
        ports.add(first.allocatePort());
        ports.add(second.allocatePort());
      }
    }
    assertThat(ports).doesNotHaveDuplicates();
  }
}
