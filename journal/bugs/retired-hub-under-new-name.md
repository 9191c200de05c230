# A retired hub could be joined under another name

- **Found by:** independent testing of settlement.
- **Showed as:** Old deposits were credited twice, or the node halted.
- **Cause:** Progress is kept by name.
- **Fix:** A retired key can be joined only under its name.
- **Test:** `lab/tests/engine/retired_hubs.rs`, and the script.
- **Cost:** None.
