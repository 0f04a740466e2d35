# Errors in a JSON file did not name their cause

- **Found by** a review (model) of an addresses file as people type it.
- **Showed as** "invalid syntax" for a comment or a Markdown fence, and as the parser's advice about `CoercionConfig` for `"1"` or `1.0`.
- **Cause.** `Json` hides the parser's syntax messages, which may quote a secret, and passed on its type errors unchanged.
- **Fix.** It names a comment, text outside the object and an expected integer, without quoting the file. It accepts the same files.
- **Test.** `JsonTest#refusesDefectsByName`.
