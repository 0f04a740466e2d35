# Reading real registers

## Problem

Lists in the layouts of public registers gave wrong results with exit status 0: codes for deceased people, three credentials for
one id written three ways, letters to `NULL`, and Swiss order for every address. The import had been tested only on lists that
were written for it.

## Decisions

The options were compared by argument and on small lists; only the chosen ones were built. The import's speed was not measured again.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who is eligible | Stop at an unused status column, and let the official select | A built-in list of eligible values: `INA` and `CONFIRMATION` may vote in some places and not in others |
| Ids with separators | One id only if the names are equal too. This costs a second external sort | Dropping all separators merges `AA-1-10` and `AA-11-0` |
| Names in the registrars' tags | A fixed folding of case, accents and punctuation, for drafts of version 2 | ICU collation keys change between ICU releases, and codes derive from the tags, so a later release could not rebuild a lost directory. `registrar find` stores nothing and uses ICU |
| The order of an address | The row's country, else `--country`, else an inference that the summary states | Header language alone: Swiss and French lists both say `Rue`, and German exports say `Zip` |
| More than six lines | Join short adjacent lines | More mail-merge columns, which an existing template would drop silently |
| CSV labels | An apostrophe before text that a spreadsheet would convert | An apostrophe before all text would be printed on every envelope. `="3/4"` is a formula, which other CSV readers show verbatim |

## What failed

Of 29 generated variants of one list, two excluded an eligible voter under `--where Status=Active`: the values `Active.` and
full-width `Ａｃｔｉｖｅ`. Three more lost a house number without a warning. The filter now ignores both spellings, and an empty house
number is a warning. The first rule for CSV labels marked the London postcode `E1 6FR` as an amount in francs.
