# A long upload dropped a replica at its first error

**Found by** a review (model), by reading, and reproduced with a mock replica.

**Cause.** The time for retries, 30 s or 700 ms for a single recipient, counted from the start of the upload. A longer transfer had none left.

**Fix.** The time counts anew after each attempt that delivered a chunk for the first time. A replica that requests the same chunks again gains nothing.

**Cost.** A replica that fails after each chunk keeps its upload running longer. It could already take 30 s for each chunk.

**Test.** `BlobUploadTest`: the upload ended after one 503.
