# An approver read Hindi and Thai as escapes

- **Found by:** Independent testing of the clients.
- **Showed as:** `payee: "प\u{94d}रिया"`. In the console, an approved payment whose key had any such escape read "outcome unknown" for good.
- **Cause:** A request's words quote text as Rust does, which escapes every combining mark. So did every table of the command. The console read those quotes as JSON.
- **Fix:** A visible mark that follows a letter is shown as it is, and so is a joiner that follows a letter outside ASCII. All else stays escaped. The stored words are unchanged, because a request that waits across an upgrade goes stale if they differ. The console reads Rust's escapes.
- **Test:** `clients/approver-reads-names-as-escapes`, `tests/browser/approvals.test.js`, and those in `crates/oversight/src/legible.rs`.
- **Cost:** Two spellings of one accented letter now look the same.
- **Left:** Error messages that quote a key still escape its marks, and so do requests that had already ended.
