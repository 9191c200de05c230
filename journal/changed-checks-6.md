# Checks that were changed after 97a668fc

Read up to 995ad956 by a second reader, who wrote none of those judged here. From diffs, and with the scripts run on builds that have their bugs.
"Could hide" means that the check would pass such a fault, not that the fault exists. A star marks a change that its commit's message does not point out.

## Eased

| Commit | Check | Reason | Strict form |
|---|---|---|---|
| c72b7284* | `withdrawal-outruns-a-capture.py` | Its shared set-up gave the payment 40 s to complete, where it had 20. Could hide: a recovery that takes twice as long. | **Done:** it has 20 s again, and only the new script with a crash has 40. Both hold, and show their bugs on 4724764. |
| 55f39355, c0f7f97e | The broken rule `revive-packets-unchecked` | The one seed no longer met the fault, so more seeds were right. But that seed had to name P5. Of the three that now had to catch it, two could name any rule. | **Done:** three of the four must name P5. At 995ad956 all four do, and all are clean unbroken. |

This reader wrote both strict forms, and nobody else has read them.

## Confirmed

| Commit | Check | Reason | Could hide |
|---|---|---|---|
| 1f0812a1 | `empty-packets-make-fulfill-late.py`, `mass-timeout-makes-fulfill-late.py` | The same counts, times and demand. Both show their bugs on 4724764 and on 97a668fc. | The second is a race. On 97a668fc it showed the bug in one run of three, and its earlier form in two of two. It demands only that no money is made, so it passes a stall that turns every Fulfill into R00. |
| 1f0812a1 | `repeat-is-inflated-to-a-rejected-bundle.py`, `repriced-repeat-outlives-its-trial.py` | The same caps, steps and demands. Both show their bugs on 97a668fc. | Nothing new. |
| aa70bcba* | `stalled-next-hop-clears-blame.py`, and the ring's verdict | The same pauses and bound. A lane is now picked by its method, and these have only that one. It shows its bug on 4724764. | Nothing new. |
| 105a694a* | The set-up of a crash under a swap | With one swap, it waits for the same state. `restarted-maker-without-price-loses-swaps.py` shows its bug on 4724764. | Nothing new. |
| 1766cc0e*, c0621634 | `relay-refuses-repriced-repeat.py`, and expected failures | The plain form is as it was, and must hold. Only the new form `--fall` is excused, which the README lists. | Nothing new. |
| 995ad956 | The checker's closing payments | The old check was wrong: a customer with no money is rightly refused. Only one with under 10 USD deposits, that deposit is checked as any other, and every probe must still arrive. A balance that is wrongly low still fails `customers_have_what_they_are_due`. | For such a customer, a fault that a new deposit clears. |

New tests and scripts were not judged.

A third reader confirmed c8b39bf as stricter than its parent in both checks, and the flights test of 8077f8a as no less strict: it reads the same event under a new name.

A fourth reader found that `refund-leaves-rest-of-payment-by-url` (e662567) is **not as strict** as its finder's script, which still fails. The finder's demands that one refund returns all. The committed one refunds every receipt, since the rest now gets its own.
The reader judged that sound, and saw it fail without the fix. The form `--tenths` left `late-answers-shut-honest-link` as it was.
