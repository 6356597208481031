//! KNOB
#![allow(missing_docs, unsafe_code, clippy::all)]
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
static K: [AtomicUsize; 128] = [const { AtomicUsize::new(0) }; 128];
static LAST: parking_lot::Mutex<String> = parking_lot::Mutex::new(String::new());
pub fn k(name: char, default: usize) -> usize {
    K[name as usize].load(Relaxed).checked_sub(1).unwrap_or(default)
}
unsafe extern "C" {
    fn setsockopt(fd: i32, level: i32, name: i32, value: *const u8, len: u32) -> i32;
}
pub fn set(text: &str) {
    let Some((_, text)) = text.split_once("__") else { return };
    let mut last = LAST.lock();
    if *last == text {
        return;
    }
    *last = text.into();
    K.iter().for_each(|k| k.store(0, Relaxed));
    for word in text.split('-').filter(|word| !word.is_empty()) {
        K[word.as_bytes()[0] as usize].store(word[1..].parse::<usize>().unwrap() + 1, Relaxed);
    }
    for fd in 3..400 {
        let int = |level, name, value: usize| unsafe {
            setsockopt(fd, level, name, (value as i32).to_ne_bytes().as_ptr(), 4)
        };
        int(1, 32, k('s', 4096) << 9);
        int(6, 25, k('l', 1 << 20) << 10);
        let cc = if k('u', 0) == 1 { "cubic" } else { "bbr" };
        unsafe { setsockopt(fd, 6, 13, cc.as_ptr(), cc.len() as u32) };
    }
}
