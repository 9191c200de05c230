# `retire-hub` lifted the capital

- **Found by:** independent testing of settlement.
- **Showed as:** 3,000 prepaid on a capital of 500, once the hub was back.
- **Cause:** It unset every capital at the hub.
- **Fix:** They stay.
- **Test:** `lab/tests/engine/retired_hubs.rs`, and the script.
- **Cost:** None.
