# A request whose rejection was lost could be approved

- **Found by:** A reading of [the fix for lost approvals](lost-approval-reads-as-cancelled.md), which brought it.
- **Showed as:** After a restore, a plain `tallow approve` of an old id carried out a request that the lost window had rejected, or whose admin token had been reset. Anyone's repeat listed it again in its first asker's name, so an approver could ask for it and approve it. One new row offered a payroll's rejected rows too.
- **Cause:** An inherited request was only left out of the list. Approvals did not look at the mark, a repeat erased it, and a file was judged by its last row.
- **Fix:** Only `approve --again` carries out an inherited request, and the request says so when shown. A repeat cancels it, and is judged as a new ask by its own caller. Inherited rows form a file of their own.
- **Test:** `restores/lost-rejection-is-approved`, with `--repeated` and `--grown`.
- **Cost:** One option, and `again=true` in the API. No stored format changes.
- **Limits:** The node cannot check the approver's word. A repeat of the request ends the old id even if the new ask is refused, so the lost approval must then go to a new request.
