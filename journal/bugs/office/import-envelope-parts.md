# Four kinds of wrong envelope had no finding

**Found by** a tester (model), with `election check-voters`.

| Printed | Cause | Fix |
| --- | --- | --- |
| `184 Roma` | Only one lost zero was restored, in codes of five digits | Codes of four or five digits are padded, with a warning |
| `Keizersgracht 122` for `12²` | The conversion of full-width digits also converted superscripts | Only ids still get that conversion, since tags depend on it |
| `Dorfstrasse 1 1` | The street column was not searched for the house number | A warning. The number may belong to the street's name, so it stays |
| `Ann Dr. Ann Lee`, `Ann Lee Lee` | A full name had to start with the first name | It may contain the first or last name anywhere. Otherwise both are printed, with a warning |

**Cost.** More warnings. **Test.** `EnvelopeTest#printsTheAddress` and `#repeatsAPartOfANameOnlyWithAWarning`.

**Failed.** Padding Danish codes broke the Faroese `100 Tórshavn`, as a second tester (model) found.
