# A lost payout from before the upgrade came back if its payee's account had closed

- **Found by:** Review of [the fix that sends such payouts again](payout-from-before-upgrade-stays-lost.md).
- **Showed as:** The second release credited a payout of 10, which was withdrawn, and the account was closed. The hub lost the payout. Its repeat went back, so both customers had the 10, and the hub bore the withdrawal.
- **Cause:** A deposit was compared with the lost lines of that release only if its account was open.
- **Fix:** It is compared if the account has ever had money, and held for review like any that may be a repeat.
- **Test:** `settlement/lost-payout-to-closed-account-comes-back`.
- **Cost:** None.
