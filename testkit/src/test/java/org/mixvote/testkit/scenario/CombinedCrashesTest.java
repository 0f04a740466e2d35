package org.mixvote.testkit.scenario;

class CombinedCrashesTest extends ScenarioProcessTest {
  CombinedCrashesTest() {
    super("combined-crashes");
  }
}
