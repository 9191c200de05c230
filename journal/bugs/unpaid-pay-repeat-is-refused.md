# `tallow unpaid pay` said that it was refused when it was run again after paying

- **Found by:** A lead from independent testing.
- **Showed as:** The second run exited with 3. An operator whose first answer was lost could take the client for unpaid, and credit it by hand.
- **Cause:** A packet that had left the list was not found, whatever had settled it.
- **Fix:** The request succeeds again if the packet's credit exists, and credits nothing more.
- **Test:** `connectors/known-client-takes-and-is-not-paid`, and `engine/packets.rs` in the lab.
- **Cost:** None.
