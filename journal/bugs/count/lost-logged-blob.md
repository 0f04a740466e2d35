# A logged blob that no replica had stopped the count for good

**Found by** a developer (model), by reading: restores between a blob's acknowledgement and its entry can discard every copy. On real processes, a shuffle's
blobs were deleted on all seven replicas while consensus was cut. The shuffle stayed under review, and the count did not finish.

**Cause.** Nobody uploaded a blob once it was logged, and replicas refused such an upload. An unreadable blob never becomes a verdict.

**Fix.** A trustee asks the replicas whether they store each of its logged commitment, keep list and shuffle blobs. If a quorum lacks one, it recomputes
the blob from its key and uploads it, provided that the hash is the logged one, so no second shuffle can leave. Faulty replicas cannot cause or prevent that
alone: at most 2f deny an acknowledged blob, and 2f + 1 honest ones deny a lost one. Uploading again after a timeout was rejected, because commitments of a
large roll are rightly pending for long.

**Limits.** The author must run again. Later losses and plaintexts needed [another fix](late-blob-loss.md).

**Cost.** Five small requests from each trustee to each replica, and again after a restart.

**Tests.** `BlobRecoveryDutyTest`, `BlobTransferTest#lostBlobIsReportedUntilItsAuthorUploadsItAgain`.
