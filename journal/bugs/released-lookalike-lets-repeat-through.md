# A lost deposit from before the upgrade was credited twice if another of its amount came first

- **Found by:** Independent testing of the fix that holds such deposits for review.
- **Showed as:** A new deposit of 100 was held and rightly released. The repeat of the lost 100 then went straight to the balance.
- **Cause:** Each lost row answered for one review, whatever was decided.
- **Fix:** A lost row is used up only when a review is returned as its repeat. Once none is left, a return sends the money back as usual.
- **Test:** `settlement/released-lookalike-lets-repeat-through`.
- **Cost:** If the lost one is never repeated, every deposit of that amount for that account is held.
