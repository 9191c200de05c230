# Every staff token read birth dates and identity numbers

- **Found by:** Setting Tallow up as a remittance firm would.
- **Showed as:** The token that Prometheus holds, and one with only the role `feed`, read payers, payees and holders in payments, receipts, reviews, remittances, checks, approvals, events, statements, exports and a webhook's refused events. A search found entries by a name, and a token with `treasury` could point a webhook at its own server.
- **Cause:** Roles limited only changes.
- **Fix:** The role `personal`. Each reply of the engine passes one filter, whose match has no default, and so does each row that the server reads from the history, before it is searched. A detail that is there reads `(hidden)`, and no order takes that word. Setting a webhook takes the role too.
- **Not chosen:** A 403 for each route that can hold a name would stop an accountant's exports and most of the console. A separate token for metrics would leave every other token as it was. Filtering the JSON on its way out would miss the names in a statement's `counterparty`, and searches.
- **Test:** `requests/staff-tokens-read-personal-details`, which reads every `GET` of the OpenAPI document with six tokens.
- **Cost:** Clerks need the new role. An approver still sees the names in a request that waits, since it cannot judge a payment without them.
