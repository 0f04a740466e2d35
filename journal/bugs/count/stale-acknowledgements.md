# A blob could be logged after every copy was gone

**Found by** a tester (model), by reading.

**Cause.** A trustee kept a message with its acknowledgements, and submitted it for as long as the log lacked it. If the trustee was cut off and the replicas were
restored meanwhile, two at a time, nobody copied the blob, since the log did not name it. The entry then named a blob that no replica had.

**Fix.** Acknowledgements expire after 5 s. Before a later submission of a commitment or a first `Ready`, the trustee uploads again, which sends only missing chunks.
A submission that is in flight or has succeeded causes no upload.

Keeping each blob in memory until it is logged was rejected for its size. A replica that refuses entries whose blobs it has lost achieves nothing, since the
author fails over to one that never acknowledged them.

**Limits.** A shuffle is not uploaded again: it is valid only during its lease. Plaintexts and accusations come from replicas, which a rolling restore restarts too.
An author that is frozen between receiving the acknowledgements and noting their time, or between two uploads of one entry, still takes them for fresh.
The author then [uploads the logged blob again](lost-logged-blob.md).

**Cost.** A trustee whose commitment's submission fails proves it again. A replica that replaces a mixer uploads its keep list a second time.

**Test.** `StaleAcknowledgementTest`.
