# Superseded changes were called in effect, and a postponed close was not in local time

- **Found by** a tester (model), on running replicas; the related cases by its reading.
- **Showed as** "The change is in effect" from a repeated `submit` of a replaced reissue, whose letters had revoked codes; and as
  `13:00 (UTC+02:00)` for a close that was moved to 12:00 after a clock change. Reprints had revoked codes, a second reissue forgot the
  new address, an outdated `--postponement` was printed, and `extend-embargo` counted its 21 days from the unpostponed embargo.
- **Cause.** A receipt proves that an entry was logged, not that it is the latest. Letters are written offline, and the registrar stored
  nothing. Neither the manifest nor the log names a region.
- **Fix.** `submit` reads the current key or schedule. It says so if the change is superseded, and appends that, the number of
  postponements and the proposed UTC offset to the receipt (`ReceiptNotes`). Registrars record what they sign and print (`ReissueHistory`).
- **Open.** A certificate follows from the log alone, so it needs `export result --time-zone`; a default needs a region in the manifest ([certificate-region.md](certificate-region.md)).
  An offline registrar cannot know of a postponement that follows the last receipt that it was given.
- **Cost.** A proposal's receipt can have `note:` lines after its standard text, `reissue sign` and `letter` write to the data directory,
  and `submit` makes up to two more reads.
- **Tests.** `SupersededProposalTest`, `OutageCommandTest` and `CertifiedResultTest`.
