//! Maps the program's code in huge pages, which all of a machine's processes share.
//!
//! A light node wakes with nothing in the processor's table of pages, and runs a little code from each of hundreds
//! of them. See `journal/user-time.md`.

#![expect(unsafe_code, reason = "no library wraps MADV_COLLAPSE, and only assembly can align a section")]

use std::fs;
use std::ops::Range;

// One more section of code, which starts on a huge page. So the linker and the loader align the whole program, and
// the libraries at the end of its code do not lie in a part of a page.
std::arch::global_asm!(r#".pushsection .code_end, "axR""#, ".balign 0x200000", ".byte 0", ".popsection");

/// A kernel or file system that cannot do it leaves the code as it was.
pub fn map_code() {
    let here = map_code as fn() as usize;
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    if let Some(code) = maps.lines().filter_map(addresses).find(|mapping| mapping.contains(&here)) {
        // SAFETY: the range is one mapping of this process, and this advice changes neither its bytes nor its rights.
        unsafe { libc::madvise(code.start as *mut _, code.len(), libc::MADV_COLLAPSE) };
    }
}

/// Those of a line of proc_pid_maps(5).
fn addresses(line: &str) -> Option<Range<usize>> {
    let (start, end) = line.split_once(' ')?.0.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}
