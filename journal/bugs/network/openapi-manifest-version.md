# The OpenAPI file refused every new manifest

**Found by** a tester (model), who validated real replicas' responses.

**Cause.** Its schema listed versions 1 and 2, and the contract test ran a version 2 election.

**Fix.** It lists version 3. **Cost.** None.

**Test.** `OpenApiTest` also validates a manifest with the default rules.
