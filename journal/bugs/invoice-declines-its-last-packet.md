# An invoice declined the same last packet for ever

- **Found by:** independent testing against other projects' bug reports and specifications.
- **Showed as:** `ilp-protocol-stream` paid none of 14 invoices in KES from USD.
- **Cause:** A packet that would leave a crumb was declined so that its sender would correct its rate, and this sender never does.
- **Fix:** At first the crumb was forgiven, which left [paid invoices short](shared-invoice-is-paid-a-hair-short.md). The sender is now given room to aim higher.
- **Test:** `a_sender_that_keeps_falling_just_short_is_given_room_to_pay_in_full`, and the real client in `tests/interop/open-payments.test.js`.
- **Cost:** The sender pays a little more, which is dust.
- **Tried first:** On paper: taking it at once, after which `@interledger/pay` fails for want of the rest; a wider window, which is no help to a sender at its largest packet; the node making up the crumb, which anyone could then collect.
