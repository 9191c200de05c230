# A relay that was short only on paper refused three payments in four

- **Found by:** independent testing at scale.
- **Showed as:** T04 on every link for 20 s, with well funded holds.
- **Cause:** Lanes were rationed unless grants had lately been ample, and a relay's only income is the traffic that it refused.
- **Fix:** Nothing is rationed while 95% of what the lanes spend comes back.
- **Test:** `funding/tests/shortage.rs`, and the script.
- **Cost:** Rationing begins one bundle later.
