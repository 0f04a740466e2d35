# A certificate cannot know local time after a clock change

- **Found by** a tester (model).
- **Shows as** `13:00 (UTC+02:00)` for a close that was postponed to 12:00 in Zurich on 27 October 2030, unless `export result` gets `--time-zone`. The instant is right.
- **The information does not exist on the board.** Election files with `2030-10-20 12:00 Europe/Zurich` and `2030-10-20 12:00 Africa/Johannesburg` were drafted. Both
  drafts have `2030-10-20T12:00:00+02:00`, and neither names its region. A Reschedule holds epoch milliseconds. So both elections can have the same manifest and log,
  with a close at 11:00 UTC on 27 October, which is 12:00 in one and 13:00 in the other. No function of the board is right for both.
- **Not chosen.** The machine's time zone is wrong for an auditor abroad or a server in UTC, and breaks the promise that every export has the same bytes. The commonest
  region of an offset would make Johannesburg's certificate wrong, which is right today. The offset in the postponement's receipt is unsigned, and is in no archive.
- **What would fix new elections.** A region in the manifest, which needs a new manifest version in both verifiers and the page. It was not attempted.
- **Test.** `CertifiedResultTest.statesAPostponedCloseInLocalTimeByDefault` remains expected to fail.
