# With operators' own sizing, the lab calls the split of a short account unfair

**Still open.**

- **Found by:** Independent testing at scale.
- **Shows as:** A Jain's index of 0.62 in `short-account.toml` with `sizing = "operator"`.
- **Cause:** Perhaps the measure. It takes a lane to want money once a quarter of its hold limit is empty. With that sizing the limits add up to many times the capital, so a lane that has its whole share of the capital still seems to be passed over.
- **Tried:** A measure in which demand ends at the lane's share of the capital gave 0.82, and 0.998 if it also began only at half used. A [second reader](../changed-checks-4.md) judged it eased, since both the share and the trigger were the node's own, and it was undone. A strict form takes the share from the plan.
- **Test:** `scale/shared-capital-looks-unfair`, which is expected to fail.
