# One outcome

A payment's state, status and return each told a part, and each reader chose its own. `outcome.rs` now puts them together. Nothing of it is stored, and `state` is unchanged for older programs.

A sender takes no return of a remittance before its signed status. A restored receiver with only pieces signs nothing, since a status names the whole amount. It answers `OnlyPieces`, which opens the way unless the sender holds a final status.

Returning a taken remittance was to need the taker's key. That would stop every backend that follows the manual of 7ee4699c, so a return names the state that it saw instead.
