# A rebuild prints the residence instead of an incomplete mailing address

- **Found by** a tester (model), who rebuilt a directory that `194d8c7` had issued.
- **Not changed.** That release printed a mailing address such as `Apt 4`, which cannot be delivered. Roll parts hold no addresses, and a rebuild is the documented
  way to update them, so it applies today's rules. The report has a warning for each such row: "the mailing address is incomplete, so the residence is printed".
