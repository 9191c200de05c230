# An invoice declined the same last packet for ever

- **Found by:** independent testing against other projects' bug reports and specifications.
- **Showed as:** `ilp-protocol-stream` paid none of 14 invoices in KES from USD.
- **Cause:** A packet that would leave a crumb was declined so that its sender would correct its rate, and this sender never does.
- **Fix:** It is declined once. If it comes again it is taken, the invoice is paid, and the connection is closed. The crumb is under 0.001, and under 0.001% of the amount.
- **Test:** `a_packet_that_just_misses_an_invoices_amount_is_taken_when_it_comes_again`, and the real client in `tests/interop/open-payments.test.js`.
- **Cost:** A paid invoice can lack that crumb, which `received` shows.
- **Tried first:** On paper: taking it at once, after which `@interledger/pay` fails for want of the rest; a wider window, which is no help to a sender at its largest packet; the node making up the crumb, which anyone could then collect.
