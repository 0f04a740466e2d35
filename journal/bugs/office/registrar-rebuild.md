# A registrar's directory could not be rebuilt by a later release

- **Found by** a review (model).
- **Showed as** a failed import, or another roll, when the list had rows that the issuing release accepted and the present one rejects
  or reads differently. Every correction of the import adds such rows.
- **Cause.** Rebuilding repeated the import's decisions, although the roll had fixed their result.
- **Fix.** `registrar import --roll-part` takes the voters from the tags in the registrar's signed part. A row matches if its id with
  some of its name cells gives a tag, which covers every way in which a release has joined them. A row that is now invalid is kept with a warning.
- **Not chosen.** Keeping each release's import, selected by the draft's version, would keep its faults for drafts that were not imported yet.
- **Failed.** Trying the present form of an id first merged `1234` and `1'234.00`, which an issued roll had as two voters.
- **Cost.** The parts must be given to `import` as well as to `sign`, where the list has such rows. The errors say so.
- **Test.** `RebuildTest`, which fails if the import ignores the roll parts. Rolls that the programs of both earlier releases issued from the tester's lists were rebuilt byte for byte.
