# A page header cut off a receipt's signatures

- **Found by** a tester (model), with `receipt check`: a receipt whose first line recurs between its signatures was refused, and a mail with only an HTML copy was called altered.
- **Cause.** Since the fix for truncated copies, each occurrence of the first line began a new copy.
- **Fix.** A copy begins only where `extra` follows that line, and its signatures end at the next origin line. The commands, the page and the second verifier share the rule.
- **Cost.** A page header that repeats the origin line cuts off the later signatures. A mail with only an HTML copy is still refused, with advice to save its attachment or text.
- **Tests.** `ReceiptFileTest` and `web/test/receipt-file.test.ts`.
