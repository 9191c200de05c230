//! The allocator and its settings. They are in the source, since `cargo install --git` reads no `.cargo/config.toml`.

#![expect(unsafe_code, reason = "jemalloc finds its settings by the name of a symbol")]

use std::ffi::c_char;

/// The system allocator took a quarter of a busy node's logic thread.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// A `const char *`.
#[repr(transparent)]
struct Text(*const c_char);

// SAFETY: it points to a literal, which nothing changes.
unsafe impl Sync for Text {}

/// - Without the thread, jemalloc returns freed pages only when their own thread next allocates, so a quiet node keeps them.
/// - By default each thread trims its cache after 64 KiB of allocations, and refills it in the next round.
/// - One arena, and no spare page for each large block, win back the memory that the fuller caches take.
// SAFETY: jemalloc declares this symbol weak, for a program to define, and with this type.
#[unsafe(export_name = "malloc_conf")]
#[used]
static SETTINGS: Text = Text(
    c"background_thread:true,max_background_threads:1,tcache_gc_incr_bytes:8388608,narenas:1,cache_oblivious:false"
        .as_ptr(),
);
