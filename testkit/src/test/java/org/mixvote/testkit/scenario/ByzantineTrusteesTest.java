package org.mixvote.testkit.scenario;

class ByzantineTrusteesTest extends ScenarioProcessTest {
  ByzantineTrusteesTest() {
    super("byzantine-trustees");
  }
}
