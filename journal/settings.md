# One home for each setting

## The problem

Up to 0873548 both the config and the journal held a node's settings, and each instance's config held its own tokens. A start, a takeover and a reload had to tell an edit
from a file that was fresh, restored or stale. [Seven rules were tried](config-baseline.md). The last took 1,171 lines in six files, and a note in each data folder.
A review labelled 14 of 100 random bug pages with this cause (model-labelled), and about 39 pages by their names. Four bugs stayed open, because two histories
left the same files and wanted different answers. In one, an old file raised an overdraft from 0 to 5,000. Four of 6,000 random sequences failed.

## The rule

**No start, takeover or reload changes the journal from a file.** The journal has the settings, the webhooks, the tokens and a hub's operator. The config has what belongs to a machine.
A file counts once, when the journal has no version of its settings: a new journal takes all of it, and an upgraded one only the webhooks and tokens, which it lacked.
What no file could say, a command now says. So there is nothing to infer.

| Option | Why not |
|---|---|
| An eighth rule for telling edits | The open bugs have pairs of histories that no rule can tell apart |
| The file is the only home | A command could not lower a limit for good, a million accounts would live in a file, and a standby's file can still be stale |
| A reload applies the file, and a start does not | A reload for a new certificate would apply a stale file |
| The journal is the only home | Chosen. It breaks the habit of editing and reloading, so that must fail loudly |

## Files of settings

`settings apply` is a command, so it may do what the file says. The risk is a file that is older than a command.

| Option | Result |
|---|---|
| Refuse if the version has moved at all | A node that opens accounts all day would refuse every file |
| Merge field by field with the file's base | It needs every former value again, which is what was deleted |
| Refuse if an entry that differs has changed since the file's version | Chosen. Each change writes one row of history, with its version |

- With that rule alone, a second edit of the same entry conflicts with the file's own first. So `apply` writes the new version into the file.
  A deployment from CI cannot commit that back, so a file with no version counts from the last such file that was applied. At first [any file counted](bugs/file-from-git-undoes-command.md). That takes one more number in the journal.
- An upgraded journal was never the same as any file. Its old config may lack peers that commands added, so applying it with no version is refused.
- A file closes the accounts that it leaves out only if it says `all_accounts = true`, as a whole export does. Otherwise nobody could keep peers in git and open accounts through the API. The first rule, that a file with no account leaves them alone, [closed them all once one was added](bugs/one-account-in-file-closes-the-rest.md).
- The engine compares, and not the command. Commands wait meanwhile, so the version that comes back covers nothing that the file has not seen.
- A first form checked the whole file before sending it. That refused a node's own export, since a retired hub's capital stays. Only changes are checked.

## Tokens

The journal has their hashes. Commands still need the text, and users' programs read it from the config, so the config keeps a copy that must match.
Signing every command with the key would have removed the copy, and broken those programs. `init` derives the first tokens from the key,
so that `init` on a lost folder writes the ones that the journal began with.

A standby takes the tokens from the log's records, and not from its index, which may lag. One that has not read the log answers 503 to every token. The price is that
a start which waits for its mirrors gives no metrics. The alert for a failed scrape covers that. A primary that cannot commit still checks tokens, since its metrics are wanted most then,
and all that it shows without a commit is the state of its journal.

| Way to sign with `secret.key` | Why not |
|---|---|
| A header on the API, with the time | A hub has no API, an expired certificate would lock it too, and it needs two clocks to agree |
| A socket in the data folder | Backups that copy the folder fail on it, and its path may be too long |
| An abstract socket, with a challenge | Chosen. It works only on the process's machine |

## An edit is never silently ignored

The process compares the config, as it is on disk, with what is in force. It does so for `status`, the metrics and `tallow reload`, and again only when the file or the settings' version has changed.
A signal has no exit code, so `tallow reload` is new. The machine's own values are applied even when the rest fails: a stale section must not keep a certificate from being renewed.

## Checks

`crates/lab/tests/engine/settings.rs` runs 200 sequences of 60 steps on the engine. `tests/bugs/operations/settings-in-any-order.py` runs the same kind on a real node and its standby.
