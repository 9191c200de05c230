# Formats that can change

## The problem

Commit 6e2f396 was released with every record and history row as positional postcard, derived from the same types that the API and
the config use. A new field anywhere would have made old folders unreadable, and history rows carried no version at all. About a dozen
fixes that were waiting each needed a new field.

## Options

| Option | Cost | Why, or why not |
|---|---|---|
| A frozen copy of each stored type, and a second set for each later version, with conversions both ways | About 30 types, three times over. Every write clones a payment's strings | It is the usual advice. A new field is four edits, and nothing checks that a conversion copies it |
| Tagged fields, as in protobuf | Every record grows by a byte or more for each field, and version 1 still needs a reader of its own | Fulfills are the hot path, and are sealed and sent to two mirrors |
| **One table of layouts** (`store/layouts`) | One macro. Writes borrow the live value | Chosen |

A layout names every field with its type, in stored order. It destructures the live type, so adding, removing or retyping a field does not
compile until the table says what old data means: `#[since(2, default)]`. Variants have explicit numbers. The bytes are still postcard's, but no
serde derive decides them, so the API and the config may rename, skip and default as they like. That is what separate types were meant to give.

What the table does not stop is an edit to a released layout. The folders in `tests/fixtures` do.

## The version mark

Version 1 began with a variant's number, all under 14. The first idea was to set the top bit of a leading byte. But postcard reads that as a
varint that goes on, and accepts padded ones: `0x82 0x00` is variant 2, so the old program would have *misread* some new records. The mark is
64 plus the version, which the old program refuses as an unknown variant.

## Formats that do not look like any

- The hash behind an idempotency key. A change would let every old key pay again. A test pins it.
- The settings that a checkpoint leaves out because they are defaults. A test pins them.
- A kept Fulfill is stored as the frame that was sent, so that frame's encoding is stored too.
- Lanes are numbered by the order of replay.

## The fixtures

The first recording had 600 payments, and showed no checkpoint and no archive file: the log had not reached 512 KiB. It now has 2,000, a maker
with a position, a payment that the receiver took unheard, a withdrawal that the hub never saw, and accounts whose names differ only in
case. Sealed bytes do not compress, but the mirrors' copies repeat them, so xz packs 9 MB of folders into 1.6.

Each later recording adds what its release could newly store. That of version 5 has eight payments that failed for different causes, a
payroll with a row that failed twice, a node that was killed amid its restore, and one that has finished with a payment still to decide.

## The link's frames

A node ignores a frame whose kind it does not know, and bytes after the end of one that it does. The lab's witness must read frames the same
way, or a hostile peer could add a byte to hide a bundle from the audit.
