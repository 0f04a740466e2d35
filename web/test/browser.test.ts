/** All browser tests share one election, in this order: the last ones kill a replica and close polls. */
import { describe } from "node:test";
import { registerCountingTests } from "./browser/counting";
import { registerFaultTests } from "./browser/faults";
import { startFixture } from "./browser/fixture";
import { registerHostingTests } from "./browser/hosting";
import { registerStaticHostTests } from "./browser/static-hosts";
import { registerVotingTests } from "./browser/voting";

void describe("voting page", async () => {
  const fixture = await startFixture();
  registerVotingTests(fixture);
  registerFaultTests(fixture);
  registerHostingTests(fixture);
  registerStaticHostTests(fixture);
  registerCountingTests(fixture);
});
