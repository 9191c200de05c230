# A copy that a start on older books never heard is overwritten, if it adds only its last commits

**How it ended:** Fixed by [the empty batch](remounted-mirror-stops-takeover.md) that a quiet journal writes, and the test has its first demand again. A commit from the last half second before the crash is still only saved to a file. That takes two bad voters, which is beyond [the fault model](../voters.md).

- **Found by:** Review of [the earlier fix](unheard-mirror-loses-latest-books.md).
- **Shows as:** A node and two of three mirrors start from a snapshot while the hub is down. The third comes later, with one more confirmed credit, and is overwritten.
- **Cause:** No later batch says that the credit was committed.
- **Why it stayed so long:** Every disk is as it would be after a power cut in which that batch had reached this mirror alone. Refusing it would shut out a late mirror after most power cuts under load.
- **Way round:** Bring the latest copies back while the node is stopped, with the hub up, and keep a copy of them.
- **Test:** `journal/unheard-copy-loses-last-commit`.
