# An older receipt replaced a damaged stored postponement

- **Found by** a tester (model), on real processes.
- **Showed as** 200 letters with the first of two postponed closing times, after one byte of the stored receipt had changed.
- **Cause.** The receipt was the only record of which postponement had been printed, so damage reset the lower bound to 0.
- **Fix.** An empty file's name holds that number, and is written first. It also stops letters if the receipt is emptied or deleted.
  In a directory of 0.2.0, the damaged receipt's notes give the bound. The warning that a receipt is replaced now follows the replacement.
- **Not chosen.** The notes alone: truncation removes them, and a damaged digit falsifies them.
- **Cost.** One empty file for each postponement. A directory of 0.2.0 whose receipt has lost its notes too has no bound.
- **Test.** `SupersededProposalTest#lettersStateTheCurrentCodeAddressAndLocalClosingTime`.

A second tester (model) found that an upgraded directory got no marker until its next postponement. Any letter now writes it.
