# Changed checks, from 4cf0f363 on

Readers who wrote none of the changes read them, and ran nothing.

| Change | Verdict | What followed |
|---|---|---|
| Three tests make a Fulfill late by 11 s of silence, since 6 s now loses nothing | As strict | |
| The witness takes a pause or a silence at the expiry for a `Delayed` | As strict as the new rule allows | |
| The world counts a replay by what its replayer is charged | Weaker | Each such charge needs a `Forget` of its own, as the reader asked |
| `written-off-remittance-cannot-be-cancelled` counts unread bytes before its pause | As strict | Its set-up failed 40 times in 200 on a busy machine, and then none. Counting took so long that the relay found the receiver silent, and sent no bundle |
| The rolling restart demands the last release's load only in `--decay`, which is [expected to fail](bugs/nearly-full-machine-refuses-payments.md) | Weaker | The load is cut to that release's wherever it is overloaded too, as the reader asked |
| `part-lost-receipt-cannot-be-credited` gives the receipt's total, and not the rest | Stricter | |
| A shared capital's index, and world 552584, must hold again | Stricter | |
| A refund's key is refused only to an account's token, so the operator's case of a new script is expected to fail | As strict | That bug has rank 2, as the customer's had |
| Three new postings are spoilt, and the simulator passes on two new arguments | As strict | |
| The rolling restart's control failed with 86% on a full core. It now demands the 90% at a tenth of the load, and `--decay` keeps the old demand | Weaker only in drift | The control again demands no drift at each of the old loads, as the reader asked |
| Two scripts of a swap at home pause its maker only while it has a piece | As strict | A plain pause often caught only pieces that had come home, which never go overdue. That failed a set-up in CI. The new form held 90 times in 90 |
