# A full route made crumbs of what another route carried

- **Found by:** The random world, in seed 555259.
- **Showed as:** An atomic payment of 35,524 KES moved about 137 KES each 1.5 s, with five refusals before each piece. After 140 s a third had arrived. The route that carried the pieces refused none.
- **Cause:** Each refusal for want of credit halves a payment's bundles, and each delivery makes them four times as large. A delivery also sent the payment back to its cheapest route. That one refused at least three more times before it was avoided again, so the bundles shrank to their floor.
- **Fix:** A payment stays on a detour until its bundles have grown back to the largest that was refused, or to all that is left.
- **Test:** That seed, in `connectors/untraced-worlds`, failed just before this fix and passed with it. Any change to the engine may move it. A directed test, with a full relay beside a dearer route of four, was dropped, since it was not seen to fail without the fix.
- **Cost:** If the cheapest route has room again meanwhile, a few more bundles pay the detour's fees, within the payment's minimum.
- **Not tried:** Payments to outside receivers grow their packets by a rule of their own.
