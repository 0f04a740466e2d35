# Ineligible or repeated people got codes

- **Found by** a tester (model) and a review (model).
- **Showed as** an import without findings for an id that was both `Active` and `Deceased`, for `1234` beside `1'234.00`, and for status
  codes under an unknown header.
- **Cause.** Excluded rows never reached the duplicate filter. A zero fraction was removed only from ungrouped numbers. A status was
  recognised only by known words.
- **Fix.** Excluded rows are sorted with the others: a death rejects the id, and any other value warns, since it may be an old address.
  Grouped numbers are parsed. Every unused column that divides the rows into a few groups, or is mostly empty, gets a warning unless its
  header is known to be unrelated. A note of death in a name or address rejects the row.
- **Not chosen.** Stopping at every such column would refuse clean lists: nothing tells `A` and `D` from a code for a polling place.
- **Cost.** Excluded rows take sorting space, and a clean list may need `--ignore-column` to be free of warnings.
- **Test.** `EligibilityTest`.
