package org.mixvote.crypto.bayergroth;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.mixvote.common.ByteWriter;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;

/** Derives the vectors of docs/specification/shuffle.md, and writes them to {@code target/}. */
class SpecificationVectorsTest {
  private static final String FILE_NAME = "vectors-bayer-groth.json";
  private static final HexFormat HEX = HexFormat.of();

  private final ObjectMapper mapper = new ObjectMapper();

  /** A change here breaks every stored election, and changes a restarted mixer's output. */
  @Test
  void proverAndVerifiersGiveTheCommittedVectors() throws IOException {
    ObjectNode vectors = mapper.createObjectNode();
    vectors.put("election_id", TestCascade.ELECTION_ID.toHex());
    vectors.put("secret_key", HEX.formatHex(TestCascade.SECRET_KEY.toBytes()));
    vectors.put("key", HEX.formatHex(Point.multiplyGenerator(TestCascade.SECRET_KEY).toBytes()));
    vectors
        .putArray("cascades")
        .add(describeCascade(1, 1, true))
        .add(describeCascade(10, 0, false))
        .add(describeCascade(10, 1, true))
        .add(describeCascade(10, 6, false))
        .add(describeCascade(17, 2, false));
    String text = mapper.writerWithDefaultPrettyPrinter().writeValueAsString(vectors) + "\n";
    Path actual = Files.writeString(Path.of("target", FILE_NAME), text);

    assertThat(actual).hasSameTextualContentAs(Path.of("../docs/specification", FILE_NAME));
  }

  private ObjectNode describeCascade(int ballotCount, int roundLimit, boolean hasMalformedCases) {
    TestCascade cascade = TestCascade.create(ballotCount, roundLimit);
    ProofDimensions dimensions = cascade.parameters().dimensions();
    List<TestStep> steps = cascade.createSteps(2);
    ObjectNode node = mapper.createObjectNode();
    node.put("N", ballotCount).put("round_limit", roundLimit);
    node.put("m", dimensions.getRowCount());
    node.put("n", dimensions.getColumnCount());
    node.put("r", dimensions.getRoundCount());
    PointArray generators =
        cascade.parameters().commitmentKey().getGenerators(dimensions.getColumnCount());
    node.put("generators", HEX.formatHex(RecordCodec.compressPoints(generators)));
    node.put("input", HEX.formatHex(steps.getFirst().input()));

    ArrayNode shuffles = node.putArray("shuffles");
    WeightLink link = WeightLink.ZERO;
    for (int index = 0; index < steps.size(); index++) {
      link = link.appendStep(steps.get(index).statement(), steps.get(index).computeProofId());
      shuffles.add(describeStep(cascade, index, steps.get(index), link));
    }

    FalseSteps falseSteps = new FalseSteps(cascade);
    ArrayNode invalid = node.putArray("invalid");
    falseSteps.listFalseShuffles().forEach(c -> invalid.add(describeCase(steps.getFirst(), c)));
    if (hasMalformedCases) {
      falseSteps.listMalformedSteps().forEach(c -> invalid.add(describeCase(steps.getFirst(), c)));
    }
    new ProofLayout(dimensions)
        .getElements().stream()
            .filter(element -> element.index() == 0)
            .forEach(element -> invalid.add(describeFlippedBit(steps.getFirst(), element)));
    return node;
  }

  private ObjectNode describeStep(TestCascade cascade, int index, TestStep step, WeightLink link) {
    assertThat(step.verify()).isEqualTo(TestStep.VALID);
    StepStatement statement = step.statement();
    CascadeParameters parameters = cascade.parameters();
    Witness witness = cascade.deriveWitness(index, step.input());
    ProofReader reader = new ProofReader(statement, step.openProof());
    ProofFields fields = ProofFields.read(reader, parameters.dimensions());
    ByteWriter expectedSum = new ByteWriter();
    ListEquation.derive(parameters, fields).expectedSum().encode(expectedSum);

    ObjectNode node = mapper.createObjectNode();
    node.put("role", TestCascade.getRole(index)).put("index", index);
    node.put("output", HEX.formatHex(step.output())).put("proof", HEX.formatHex(step.proof()));
    node.put("author", statement.author().toHex());
    node.put("input_id", statement.inputId().toHex());
    node.put("output_id", statement.outputId().toHex());
    node.put("proof_id", step.computeProofId().toHex());
    node.put("context", parameters.computeContext(statement.author(), statement.inputId()).toHex());
    node.put("state", statement.computeHash().toHex());
    node.putPOJO(
        "challenges",
        reader.getChallenges().stream()
            .map(challenge -> HEX.formatHex(challenge.toBytes()))
            .toList());
    node.put("S", HEX.formatHex(expectedSum.toBytes()));
    node.put("link", link.hash().toHex());
    node.put("gamma", HEX.formatHex(link.deriveGamma().toBytes()));
    node.put("seed", HEX.formatHex(TestCascade.deriveSeed(index).exposeBytes()));
    node.put("salt", TestCascade.computeSalt(index).toHex());
    node.putPOJO("permutation", witness.permutation());
    node.put(
        "factors", HEX.formatHex(TestStep.readBytes(RecordCodec.encodeScalars(witness.factors()))));
    return node;
  }

  private ObjectNode describeCase(TestStep valid, FalseSteps.Case falseCase) {
    TestStep step = falseCase.step();
    ObjectNode node = mapper.createObjectNode().put("name", falseCase.name());
    if (!Arrays.equals(step.input(), valid.input())) {
      node.put("input", HEX.formatHex(step.input()));
    }
    if (!Arrays.equals(step.output(), valid.output())) {
      node.put("output", HEX.formatHex(step.output()));
    }
    return node.put("proof", HEX.formatHex(step.proof())).put("failed_check", step.verify());
  }

  /** Negates a point, or changes a scalar by one. */
  private ObjectNode describeFlippedBit(TestStep valid, ProofLayout.Element element) {
    int offset = element.offset() + (element.isPoint() ? 0 : element.size() - 1);
    return mapper
        .createObjectNode()
        .put("name", "changed " + element.field())
        .put("flipped_proof_byte", offset)
        .put("failed_check", valid.withProof(FalseSteps.flipBit(valid.proof(), offset)).verify());
  }
}
