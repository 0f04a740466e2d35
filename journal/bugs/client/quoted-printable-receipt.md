# A receipt in a saved mail was refused

**Found by** a tester (model), on real processes.

**Symptom.** The commands, the second verifier and the page refused a receipt in the quoted-printable encoding. Mail programs
choose it for a receipt, which has long lines and a non-ASCII dash.

**Cause.** The readers keep only base64 characters, and `=3D` and soft line breaks consist of those.

**Fix.** Both readers take the plain text if it has a receipt's structure, and else its quoted-printable decoding. Neither
platform has a decoder, so each has one regular expression. The result is verified as before.

**Rejected.** Always decoding: a plain receipt's `=` at the end of a line reads as a soft line break. Decoding if the text has
`=3D`: a link beside a plain receipt can have it.

**Multipart mail.** A second tester (model) had a mail refused whose HTML part repeats the receipt. Both readers now accept repetitions
of one entry's receipt, and count an equal signature line once. Demanding an exact repetition made the page refuse mails with
an encoded HTML part, as a third tester (model) found, so only a second readable receipt that differs is refused. A base64 body is not decoded, since that takes a mail parser: the
commands and the page say to use the receipt file itself.

**Cost.** None.

**Tests.** `ReceiptFileTest` and `receipt-file.test.ts`.
