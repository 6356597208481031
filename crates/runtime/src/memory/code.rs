//! The program's own code, as a cache that can be shed.
//!
//! The kernel maps code in generous runs around each page that is used, and counts all of it as resident. That
//! comes to tens of mebibytes, of which one pass runs a small part. Dropped pages are mapped again when they are used.
//!
//! A run can be as long as the piece in which the kernel has cached the file, which is up to 2 MiB. But it never crosses the
//! end of a mapping, so a node divides its code into many small ones.

use std::ops::Range;

/// The most code that using one page makes resident, once it has been divided.
const RUN: usize = 32 << 10;
/// A larger program has longer runs. A process may have 65,530 mappings, and needs most of them for its data.
const MOST_RUNS: usize = 4096;

/// Keeps the kernel from mapping much more of the program than is used. Call it before much code has run.
pub fn map_code_sparingly() {
    let run = RUN.max(size() as usize / MOST_RUNS).next_multiple_of(page_size());
    for segment in read_only_segments() {
        // Neighbours that differ in a flag stay apart. This one changes nothing, since a core dump has no code anyway.
        #[cfg(target_os = "linux")]
        for start in
            (segment.start.next_multiple_of(run) + run..segment.end.saturating_sub(run)).step_by(2 * run)
        {
            // SAFETY: the range lies within a mapping of the executable's file, and the call leaves its contents alone.
            unsafe { libc::madvise(start as *mut libc::c_void, run, libc::MADV_DONTDUMP) };
        }
    }
    shed();
}

/// The size of the code and constants, resident or not.
pub(super) fn size() -> u64 {
    read_only_segments().iter().map(|segment| segment.len() as u64).sum()
}

/// Unmaps the pages of code and constants until they are next used.
pub(super) fn shed() {
    let page = page_size();
    for segment in read_only_segments() {
        // A page at either end may be shared with a segment that is written to.
        let start = segment.start.next_multiple_of(page);
        let length = (segment.end / page * page).saturating_sub(start);
        // SAFETY: the range lies within a mapping of the executable's file that has never been writable, so each page
        // reads the same after the kernel has mapped it again.
        unsafe { libc::madvise(start as *mut libc::c_void, length, libc::MADV_DONTNEED) };
    }
}

pub(super) fn page_size() -> usize {
    // SAFETY: the call takes no pointer, and only reads a constant of the system.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

/// The addresses of the executable's segments that are loaded from its file and cannot be written.
#[cfg(all(target_os = "linux", target_pointer_width = "64"))]
fn read_only_segments() -> Vec<Range<usize>> {
    // SAFETY: the calls take no pointer. The kernel passes every process the address and the number of its
    // executable's program headers, which stay mapped.
    let headers = unsafe {
        let first = libc::getauxval(libc::AT_PHDR) as *const libc::Elf64_Phdr;
        std::slice::from_raw_parts(first, libc::getauxval(libc::AT_PHNUM) as usize)
    };
    // The headers list their own address before relocation, which shows where the executable was loaded.
    let Some(own) = headers.iter().find(|header| header.p_type == libc::PT_PHDR) else { return Vec::new() };
    let base = headers.as_ptr() as usize - own.p_vaddr as usize;
    let read_only =
        headers.iter().filter(|header| header.p_type == libc::PT_LOAD && header.p_flags & libc::PF_W == 0);
    read_only
        .map(|header| {
            let start = base + header.p_vaddr as usize;
            start..start + header.p_filesz as usize
        })
        .collect()
}

#[cfg(not(all(target_os = "linux", target_pointer_width = "64")))]
fn read_only_segments() -> Vec<Range<usize>> {
    Vec::new()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::hint::black_box;

    use super::*;

    static CONSTANTS: [u8; 16 << 20] = [7; 16 << 20];

    fn resident_file_kib() -> u64 {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("RssFile:")).unwrap();
        line.trim().trim_end_matches(" kB").parse().unwrap()
    }

    #[test]
    fn shed_pages_are_no_longer_resident_and_read_the_same_afterwards() {
        let is_intact = || black_box(&CONSTANTS).iter().all(|&byte| byte == 7);
        assert!(is_intact());
        let before = resident_file_kib();
        shed();
        assert!(resident_file_kib() + (8 << 10) < before);
        assert!(is_intact());
    }
}
