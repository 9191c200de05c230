# A lane's loss was forgotten while the node had not heard of its own top-up

- **Found by:** `tests/bugs/payments/maker-sells-customers-money-after-drift.py`, which failed once on a loaded machine.
- **Showed as:** A maker sold 4,618 KES of its customer's money, after its books had shown the loss of 5,155.
- **Cause:** The remembered loss was cut down to what the node knew to be in the hold, and stored so. A peer that heard of a top-up first could take packets beyond that. This is inferred: 40 more runs of the script held, and the test below shows this way to the same result.
- **Fix:** The loss is cut only to what has been ordered too, and the part beyond the known hold is not the node's own money.
- **Test:** `a_loss_stays_while_the_node_has_yet_to_hear_of_a_top_up_that_the_peer_is_using`, in `funding/tests/own_money.rs`
- **Cost:** None.
