# Random worlds that still fail

**Open.** Six of 5,453 seeds from 550,001 failed, on a build shortly before 57ea7bd0. The first is fixed, in 57de409d. The other five are in `connectors/untraced-worlds`, which is expected to fail. Any change to the engine can move a seed.

| Seed | Shows | As far as is known |
|---|---|---|
| 554121 | A node panics in its balance sheet: "a total went below zero" | Its customers' balances were unbacked, and a peer had just been removed. A closed lane's remainder is taken out of `stranded` even while flights keep it from being counted there. The seed passes once that remainder is held to what the lane has stranded |
| 552584 | A STREAM receiver has twice what a `complete` payment delivered | A node of that world replays and recants. A hop may pay a packet again with its own money, but who paid was not checked |
| 553038 | A client is told "the bundle did not arrive" of a packet that was taken | The node that said so had been put back whole, and had accepted the loss. That is outside the fault model. Whether it could have known better was not traced |
| 553210 | An outside payment stays in doubt, and a lost store is not filled again in two minutes | It follows a restore from a backup. Not traced |
| 555069 | A sender cannot pay again, long after the last fault | Not traced |
| 555259 | An atomic payment does not end | Not traced |

Four of the test's 350 seeds have failed since. None is traced. The first passed again once a later change drew it anew, and the test expects the others to fail.

| Seed | Build | Shows |
|---|---|---|
| 261 | aac93412 | An atomic payment does not end. The audit then says that node1 gave out 19.74 USD more than it took in, so a loss is not ruled out |
| 74 | Today's | An outside payment's doubt never ends |
| 86 | Today's | The operator cannot settle a doubt |
| 109 | Today's | A keeper misses `log/` |
