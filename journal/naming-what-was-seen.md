# Each change names what its maker saw

Two people with open dialogs undid each other's changes. Three routes already took `was`, but the console filled it from a read just before its write. That kept a colleague's change to another field, and overwrote one to the same field.

| Option | For | Against |
|---|---|---|
| A version for the whole node, in a header | No route knows of it | Any change makes every dialog stale |
| A version for each entry | It sees a value that was changed and changed back | Every path that changes an entry must count. A repeat after a lost answer is refused for its own change. `was` is released, so there would be two mechanisms |
| The value, as `was` | It is released, and stores nothing. A repeat finds its own result | It cannot see a value that came back |

We chose the last. The engine has one proviso, `Seen`, which it checks in the round that makes the change. The console has one function, `askToChange`.

A value that came back matters only for a stop: an unfreeze must not lift a freeze that was ordered later, for another reason. So a freeze and a screening store when they were last ordered, and that time is the value. It is also in the words of an approval, which so goes stale.

## Edits to other fields

Refusing on any change is simpler. But a colleague's lower cap is no reason to ask again about a hold, and the page kept such changes before. So the page lays its edits over the new entry if none of the fields that it edited has changed.

## Relays

We first gave the whole lists as `was`. They can have 1,024 ids, which is 30 KB of query, and a bar would then lose a race and need another try. A bar is a stop, so it has a route for one relay, which the engine applies to the lists in force.

## What names nothing more

| Change | Why |
|---|---|
| A review's release or return, and a take | They name the amount, and each decision is final |
| An approval | Its id stands for its words |
| A hub's confirmation or failure of a withdrawal | The hub refuses another reference, and a failure after a confirmation |
| Starting or stopping payouts, and allowing a relay | They have two values, and the request names one. A relay that is allowed and barred again under an open dialog is not noticed |

A token without the role `personal` reads a holder as `(hidden)`, and so notices only that one has come or gone.
