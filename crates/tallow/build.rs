//! Has the linker put the code that a node runs in one place.
//!
//! The kernel maps a program 64 KiB or more at a time. A node runs under a third of this one, and if that third
//! is scattered it keeps nearly all of it resident.

use std::env;

const LAYOUT: &str = "layout/node.ld";

fn main() {
    println!("cargo::rerun-if-changed={LAYOUT}");
    let setting = |name| env::var(name).expect("Cargo sets it");
    // Whoever replaces the flags in .cargo/config.toml has other symbols, and maybe a linker that reads no scripts.
    let has_our_flags = setting("CARGO_ENCODED_RUSTFLAGS").contains("symbol-mangling-version=v0");
    if has_our_flags && setting("PROFILE") == "release" && setting("CARGO_CFG_TARGET_OS") == "linux" {
        println!("cargo::rustc-link-arg-bins=-T{}/{LAYOUT}", setting("CARGO_MANIFEST_DIR"));
    }
}
