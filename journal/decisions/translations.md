# Translations are part of the manifest

- **Problem.** Voters outside three languages got English instructions, and a false instruction is as harmful as a false question.
- **Chosen.** The texts are inline, so the election id covers them, and a saved copy of the page or another operator's checker has them too.
- **Cost.** Every voter downloads every language. The German texts compress to 8.1 KB. A wording cannot be corrected after printing.
- **Not built.** A hash in the manifest and one file for each language would save that download, but every replica, page host, archive and backup would need the files.
- **The file is CSV,** because translators use spreadsheets. Java reads the page's `english.ts` for the keys, so there is no second list to forget.
- **Fitting a letter.** Its page clips, and only the printing machine has the fonts, so widths are estimated by script. With every optional address, ten languages in Noto and in DejaVu left 10 mm or more
  below the text in Chromium. Six of them were filler text in Hebrew, Devanagari, Tamil, Japanese, Cyrillic and Latin script; the Arabic letter was model-written.
- **Found only by looking.** Right-to-left layout printed `18:00` as `00:18`, because each pair of digits was isolated alone, and it swapped the times under the turnout chart.
- **Tests.** `TranslationFileTest`, `PrintFormatTest`, `web/test/translation.test.ts`.
