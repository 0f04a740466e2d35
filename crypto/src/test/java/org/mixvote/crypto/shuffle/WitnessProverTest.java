package org.mixvote.crypto.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.mixvote.crypto.shuffle.TestShuffles.AUTHOR;
import static org.mixvote.crypto.shuffle.TestShuffles.PUBLIC_KEY;
import static org.mixvote.crypto.shuffle.TestShuffles.SEED;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mixvote.common.Hash;
import org.mixvote.crypto.bayergroth.CascadeParameters;
import org.mixvote.crypto.bayergroth.CommitmentKey;
import org.mixvote.crypto.bayergroth.Shuffler;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.verificatum.ProtocolParameters;

class WitnessProverTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 10, 1001})
  void provesTheOutputOfABayerGrothShuffle(int ballotCount, @TempDir Path directory)
      throws IOException {
    Hash electionId = TestShuffles.hashText("election");
    Hash inputId = TestShuffles.hashText("input");
    CiphertextList input = TestShuffles.createCiphertexts("input", ballotCount);
    CascadeParameters cascade =
        CascadeParameters.create(new CommitmentKey(electionId), PUBLIC_KEY, ballotCount, 1);
    ListHandle expected = Shuffler.prepare(cascade, SEED, AUTHOR, inputId).shuffle(input);
    ShuffleWitness witness = Shuffler.deriveWitness(cascade, SEED, AUTHOR, inputId);
    ProtocolParameters parameters = ProtocolParameters.fromElectionId(electionId);

    VerificatumWriter.writeDirectory(
        directory,
        parameters,
        WitnessProver.proveShuffle(parameters, AUTHOR, PUBLIC_KEY, input, witness));

    VerificatumDirectory written = VerificatumDirectory.read(directory);
    written.verifyParty(1);
    assertThat(TestShuffles.readAllRecords(written.readTranscript(1).shuffle().output()))
        .isEqualTo(TestShuffles.readAllRecords(expected.toRecords()));
  }
}
