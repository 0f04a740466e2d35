# A mailed receipt of the current postponement was called superseded

**Found by** a tester (model): after the footer "12 Main Street", `reissue letter` demanded the receipt of postponement 112.

**Cause.** The notes were read without white space and without decoding, so a footer's digits or `=0A` extended the noted count.

**Fix.** They are decoded like the receipt, and a separator ends a number. Of several copies, the highest count is taken.

**Cost.** A bare line break inside a number cuts it. The notes' lines have at most 26 characters, so mail does not wrap them.

**Test.** `ReceiptFileTest#mailDoesNotChangeTheNotedRescheduleCount`.
