# Letters stated a close that the registrar knew to be outdated

- **Found by** two testers (model), on seven replicas.
- **Showed as** the original close, or the first postponement's, in the reprint of a letter that had stated the third. The letter of a reissue
  submitted at one reachable replica stated the original close without a warning.
- **Cause.** The registrar stored no postponement. A failed read of the credential discarded all notes of the receipt, and a note only caused a warning.
- **Fix.** The letter commands store the latest postponement's receipt, use it by default and refuse an older one. Without a quorum, `submit` notes the highest
  number of postponements that any replica reports, and that the state is unknown. `reissue letter` refuses to print a close that its receipt shows to be outdated.
  A mail-merge file has no closing time, so it keeps the warning.
- **Failed.** A damaged stored receipt stopped all letters, as a tester (model) found. `--postponement` now replaces it.
- **Not chosen.** A closing time in the notes would spare the second receipt, but notes are unsigned, so the submitter could make a voter miss the close.
  For the same reason a noted count is not stored: a false one would stop all later letters.
- **Cost.** `reissue letter` exits 1 with `postponement.missing` where it warned. `registrar letters --postponement` writes to the data directory. Without a quorum,
  one lying replica can stop a letter until `submit` is repeated. An offline registrar still cannot know of a postponement that none of its receipts shows.
- **Tests.** Both tests of `SupersededProposalTest`.
