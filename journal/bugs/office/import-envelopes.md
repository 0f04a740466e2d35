# Letters went to wrong addresses without a finding

- **Found by** a tester (model), with `election check-voters`.
- **Showed as** envelopes with only `SAME` or `Apt 4`; without the apartment `#12`, the house number of `County Road 12` or the first
  name Martin; and with `HauptstraÃŸe` or `#¡REF!`.
- **Cause.** Any mailing line replaced the residence. The layout removed text that equalled another cell after folding. Damage was
  recognised from a short list of values.
- **Fix.** A mailing address must have more than a unit, and a number or a second part; otherwise the residence is printed, with a
  warning. Text is merged only where its position or the whole list shows a repetition (`ListConventions`), and is otherwise kept with
  a warning. `DamagedText` encodes a run of characters back and tests it as UTF-8, and knows the form of error values. Unused columns that
  look like parts of an address are reported. The same mistake dropped the locality after `19341 Exton Road`.
- **Failed.** Taking one or two letters after a unit's word would have made `12 Stock Rd` a unit. Any valid UTF-8 sequence is too wide: `JOSÉ’S` has one.
  A second tester found that the first fix still rejected `Měšťan`, `Pavlidenko` and `See Street`, and dropped an incomplete mailing `street` without a warning.
- **Cost.** New warnings and rejections for such rows. A surname that starts with the first name changes the voter's tag: see
  [rebuilding](registrar-rebuild.md).
- **Test.** `EnvelopeTest`.
