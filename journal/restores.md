# Restores

Restored books acted as if they were the latest. Two rules replace that: **somebody off the site remembers each act that cannot be undone before it happens**, and **nothing that came from a backup moves by itself**.

## What waits for the store

[Backups](backups.md#while-the-store-is-down) decided that a store which is down stops no payment. That is reversed: a store that was passed over left nobody who knew of the payment, and a slow one was passed over in silence.
Payments outside Tallow, and money that the node sends back, now wait for as long as it takes. Payments between Tallow nodes, forwarding and top-ups never wait, since their other end knows a repeat.
`backup off` is the operator's way on.
