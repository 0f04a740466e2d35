# Copies of a receipt in one file were merged or ignored

**Found by** a tester (model), on real processes.

| Symptom | Cause |
| --- | --- |
| A receipt after its own preview was refused | Fields and signatures were matched across the start of the next copy |
| A plain receipt hid another ballot's quoted-printable one, on the page too | The decoded text was read only if the plain text had no receipt |
| A truncated link was "no such file or directory" | Any argument with a dot or a slash was taken for a file name |

**Fix.** Both readers split the plain and the decoded text at each receipt's first line, and parse each part alone. All readable parts must
be for one entry. The one with the most signatures is verified. An incomplete link is called that, and the page names several receipts as the cause.

**Cost.** A mail with two ballots' receipts in different encodings is refused, like one with two plain receipts.

**Tests.** `ReceiptFileTest` and `receipt-file.test.ts`, which truncate a copy at many lengths.
