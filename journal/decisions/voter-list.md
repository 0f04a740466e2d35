# Numbering voters without a shared list

## Problem

A voter's key is the sum of one code from each registrar, so all registrars must give a person the same roll index. Before, each
wrote `voter,code` rows and was left to match them to people. One row's offset would have cost every later voter the vote, and
nothing would have shown it before polling day. The index is also sensitive: the board shows which indexes voted and revoted.

## Options

These were compared by argument; only the last was built.

| Option | Why not |
| --- | --- |
| Row order of the file | A re-sorted export changes every index |
| Officials number the voters and send the list | A confidential file travels, and one party chooses the address of all of a voter's letters |
| Order by id, or by a hash with the public nonce | Anyone with the register can tell who has voted |
| Order by a keyed hash, with the key encrypted to the registrars in the draft | Chosen. Only public files travel, and each registrar uses its own export |

One hash of the whole assignment would detect a difference but not locate it among millions of rows. The roll part therefore has
an 8-byte keyed tag for each voter (41 bytes instead of 33), and `sign` names the voters that the other list lacks. The tags cover
the name, because two exports that both number their rows from 1 agree on every id. The codes derive from the assignment's hash, so
a list changed after signing cannot send an issued code to another person.

A reissued code derives from the key that it replaces. A counter would need state that a restored registrar lacks.

## What altered files showed

Of 70 generated variants of a voter list, these were first accepted with a wrong value and no warning: ids saved as `1007.0`, house
numbers as `2.2E+01`, full-width digits, and an emptied first-name column. Of 28 variants of an election file, none was misread, but
carriage returns as line ends and a no-break space gave messages that hid the cause. All are now tests.

## Speed

With 4,000,000 voters on 8 vCPUs. The two versions ran on different nodes, not alternately, and the second node ran the unchanged
`issue` and `sign` 10 to 16% faster, so gains below that mean nothing.

| Command | First version | What the profile showed | Change | Then |
| --- | --- | --- | --- | --- |
| 400,000 printable letters | 75 s, 454 CPU s | 74% in scoring the QR code's eight masks | One fixed mask | 20–24 s, 76–80 CPU s |
| `registrar import` | 29–31 s | Fewer than 3 cores busy; parsing and merging are sequential | Overlap them with their consumers; half-size sort runs | 20–22 s |
| Mail merge | 22 s | 28% in the regular expression that finds formulas | A loop | 16 s |

Both letter formats also gained from the overlap, which was not measured apart.

The QR standard picks the mask with the lowest penalty, but every mask is valid. Of 500 random links drawn at 240 pixels, ZXing's
default reader missed 14 with the lowest-penalty mask, and 6, 14, 7, 4 and 8 with masks 0, 2, 3, 4 and 6. Letters use mask 4.
No phone camera or printed page was tried.
