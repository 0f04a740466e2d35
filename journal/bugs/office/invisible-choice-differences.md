# Two choices could look the same

- **Found by** a tester (model). `election preview` accepted `Plan A` beside the same text with two spaces, U+200B or U+202F.
- **Cause.** The comparison ignored only letter case and padding.
- **Fix.** `election preview` and `draft` also ignore format characters and the kind and amount of white space. Stored drafts keep the old comparison, so that they open.
- **Cost.** Such an election file must be corrected. Look-alike letters of different scripts still pass.
- **Test.** `ElectionSetupTest#namesTheCauseOfABadElectionFile`.
