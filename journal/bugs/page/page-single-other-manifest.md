# One replica could make the page report another election

**Found by** a tester (model), by reading.

**Symptom.** One of four replicas served another manifest while three were unreachable. The page said "The servers describe a different
election", and stayed there after they returned.

**Cause.** A failed query took its message from any one replica's error.

**Fix.** A failed query is an outage, which the page retries. `Board.connect` reports another election only if a majority of the addresses
serve another manifest. It cannot require f + 1: the manifest defines f, and a local copy may know only some addresses.

**Cost.** A wrong election id reads as an outage while half of the addresses or more are down.

**Test.** "another manifest from … of 7 replicas" in `web/test/requests.test.ts`.
