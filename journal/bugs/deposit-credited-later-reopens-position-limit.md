# A customer's deposit with no memo, credited afterwards, works a maker's position off

**Still open.**

- **Found by:** Review of [the fix for reversed cash](reversed-cash-reopens-position-limit.md).
- **Shows as:** A maker has sold its limit of 100,000 KES. A deposit of 100,000 comes with no memo, and the operator then credits it to a customer. The maker has no more KES of its own, but sells 199,800 in all.
- **Cause:** `rebalance` takes the deposit for capital and works the position off at once. The later credit only adds to the sum that is not banked, and does not put the position back.
- **Way round:** Credit first, or have the deposit name its customer.
- **Test:** `settlement/deposit-credited-later-reopens-position-limit`.
- **Tried:** Keep in `Positions`, for each asset and direction, what the maker's money has worked off and what has come since and found no position (`spare`). Leave the position alone at a credit, since shifting it opens the other limit if the maker has since gone long. Have `room` hold each limit also for a position that is further out by `unbanked - spare`, from zero up to what was worked off. `clear-position` forgets both sums. An unbanked credit then takes room from sales until it is banked.
- **Result:** The script then sold 99,900. The other scripts of position limits, tests of both orders and both signs, and 1,200 seeds passed. But `a_mesh_that_is_short_of_cores_refuses_the_excess_and_carries_the_rest_promptly`, [which is marginal](overload-swings.md), failed every time with a p99 of 1.2 s, and passed without the change. The likely cause, not confirmed, is the longer `Positions` record, as the simulator charges for bytes. The same build had [the fix for home methods](misspelt-home-while-hub-is-down.md).
- **Tried second:** The same sums in a record of their own, written only when they change. The script and 1,200 seeds passed, and that test failed again. It passes with the fix for home methods alone. In this run `makers/reused-id-swap-not-counted` held, but its receiver got nothing, against 47.9 EUR in the first. That was not looked into.
- **Next:** Find whether the test fails from the extra bytes or from less room for its makers. If it is the bytes, give the overload some margin first.
