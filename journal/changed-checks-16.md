# Changed checks, part 16

Second readers who had written none of these read them, and ran nothing.

| Change | Verdict | What followed |
|---|---|---|
| `lost-credit-takes-new-stream-money-as-its-own` takes only the refusal that says to ask the payer, and then demands the whole total | Stricter. It mends 55930b75, which took any refusal | |
| `stream-with-lost-middle-cannot-be-credited --backed`, and `cancel-ends-undecided-local-repeat --no-quote` | Stricter. They bring back what 55930b75 and 29c1ea05 dropped | That the first credit suffices is not demanded with `--backed`. It is the open `new-stream-receipt-takes-a-lost-ones-id` |
| Three scripts [lose a payout's answer for certain](bugs/paused-hub-may-get-no-payout.md) | Weaker in two. One no longer gave two accounts the same key, and one no longer waited for the debit | Both are back, as the reader asked |
| A charged repeat to the node's own pointer must arrive, in the random world | Weaker. It charged again with no fault, and took the payer's word | It charges again only after a fault, and compares the receipt, as the reader asked |
| Three scripts let a cancelled lost local payment fail by the operator's steps | Weaker. They ignored the cancel's answer | The cancel must fail the payment, or get 429 and leave it pending, as the reader asked. A control demands the failure at once |
| Those two forms, read again | Weaker. A fault from before the charge allowed another, and one script cancelled once more before it looked | A fault must overlap the charge, and the node must have tried and run out of time. The script demands the failure first. Both are the reader's forms |
| The world asks again after a jump of time, and counts only meetings with a hub that has accepted its loss | As strict | |
| The world looks for a doubt only once the node commits, and excuses a peer that was removed | Weaker at first, and as strict in the reader's forms | |
| [A spent hold excuses a reimbursement](seeds-of-money.md#the-changes-to-the-checks), and [a kill excuses a bill](seeds-that-wait.md#a-bill-fails-for-want-of-its-store) | Weaker | Neither was kept |
| Three scripts have the operator decide a listed row to the same node | Weaker. They decided before the retry, so none tried it while the row was listed | Each retries before the decision too, as the reader asked |
| Two scripts repeat a lost approval with `--again` | Weaker in one, which did not try `--again` on a change of settings | It does, as the reader asked |
| The listed rows and the second charge, read again | Weaker in three. A row could be unpaid and not listed, any refusal of a take passed, and a quick refusal allowed another charge | Each has the reader's form, which nobody read again |
| `loans-skew-short-accounts --core` is expected to fail | Kept whole. [Its run moved](exact-shares.md), and shows an open bug | |
