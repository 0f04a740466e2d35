package org.mixvote.tlog.tile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.mixvote.common.MalformedDataException;
import org.mixvote.tlog.LeafList;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.tlog.merkle.MerkleHash;
import org.mixvote.tlog.merkle.MerkleProofs;
import org.mixvote.tlog.merkle.NodeReader;

class TileTest {
  @Test
  void pathsFollowTheSpecification() {
    Tile tile = new Tile(0, 1_234_067, 8);
    assertThat(tile.getHashPath()).isEqualTo("tile/0/x001/x234/067.p/8");
    assertThat(Tile.parsePath("tile/entries/x001/x234/067.p/8")).isEqualTo(tile);
    assertThat(Tile.parsePath("tile/2/005")).isEqualTo(new Tile(2, 5, 256));
  }

  @Test
  void refusesNonCanonicalPaths() {
    for (String path :
        List.of(
            "0/5",
            "0/x000/005",
            "0/005.p/256",
            "0/005.p/0",
            "0/005.p/07",
            "00/005",
            "9/000",
            "../checkpoint")) {
      assertThatThrownBy(() -> Tile.parsePath("tile/" + path))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void listsTheTilesOfTheSpecificationExamples() {
    assertThat(Tile.listTiles(70_000))
        .hasSize(277)
        .endsWith(
            new Tile(0, 273, 112), new Tile(1, 0, 256), new Tile(1, 1, 17), new Tile(2, 0, 1));
    assertThat(Tile.listTiles(256)).containsExactly(new Tile(0, 0, 256), new Tile(1, 0, 1));
  }

  @Test
  void tilesReproduceTheRootOfEachPrefix() {
    LeafList tree =
        new LeafList(
            LongStream.range(0, 70_000)
                .mapToObj(time -> MerkleHash.hashLeaf(new Tick(time).toEntry()))
                .toList());
    NodeReader tiles = Tile.createNodeReader(70_000, tile -> tile.readHashes(tree));
    for (long size : new long[] {0, 1, 255, 256, 257, 65_535, 65_536, 69_999, 70_000}) {
      assertThat(MerkleProofs.computeRoot(tiles, size))
          .isEqualTo(MerkleProofs.computeRoot(tree, size));
    }
  }
}
