# `mirrors apply` gave a standby the primary's private address of a mirror

- **Found by:** Independent testing of the fix of [moved-mirror-stops-takeover](moved-mirror-stops-takeover.md), which brought it.
- **Showed as:** The standby did not take over once the primary's machine was lost.
- **Cause:** `apply` cannot tell a move from an address that works only on its own machine.
- **Fix:** As for [mirrors-cannot-move-back](mirrors-cannot-move-back.md): the standby dials both.
- **Test:** `operations/own-address-displaces-mirrors-real-one`.
- **Cost:** None. `mirrors save` there still writes the journal's address, and status then shows that mirror as down.
