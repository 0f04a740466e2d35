# The verifiers named different rules for a file with an extra byte

**Found by** a tester (model), on a damaged archive.

**Symptom.** A blob descriptor with one extra byte failed as `blob.descriptor` in `audit` and as `file.size` in the second verifier.
A comparison of their other reads found a second case: an earlier checkpoint's partial tile was `log.tile` and `file.size`.

**Cause.** They read these files with different size limits.

**Fix.** Both limit a descriptor to 1 MiB, and an earlier partial tile to its expected length.

**Cost.** None; both refused these archives before.

**Test.** The samples `extended-descriptor`, `oversized-descriptor` and `oversized-earlier-tile`, in `SampleArchivesTest` and `verifier-agreement.test.ts`.
