# A close typed in UTC was printed in UTC

- **Found by** a tester (model), on seven replicas.
- **Showed as** `11:00 (UTC+00:00)` in the letters of an election in Zurich's winter, instead of `12:00 (UTC+01:00)`.
- **Cause.** `LocalOffsets.selectOffset` took any offset within an hour of the manifest's for a clock change.
- **Fix.** It keeps an offset only if some region of the time zone database has the manifest's offset at the original close and that offset at the new one.
- **Failed.** Without the bound of one hour, Antarctica/Troll explained `+00:00` after every European summer, as a second tester (model) found. Both conditions now apply.
- **Not chosen.** Never keeping UTC would be wrong for London in October.
- **Cost.** A clock change that the JDK's database lacks is not recognized. Where two regions fit, the typed offset decides: `+00:00` after `+01:00` is kept across
  London's or Casablanca's clock change, because [the manifest names no region](certificate-region.md). The instant is right in every case.
- **Tests.** `ProposalTest.keepsAnotherOffsetOnlyAfterAClockChange` and `SupersededProposalTest`. The latter had postponed to `+02:00` on 6 March, when no region
  changes its clocks; it now uses the real change on 26 March.
