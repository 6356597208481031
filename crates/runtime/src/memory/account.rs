//! What each piece of work holds, so that the limit stops the one that has taken more than it was promised.
//!
//! Memory is charged to the work of the thread that takes it, and stays charged until it is freed, on whichever thread.

use std::cell::Cell;
use std::mem::ManuallyDrop;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// The bytes that are charged to one piece of work.
#[derive(Clone, Default)]
pub(super) struct Account(Arc<AtomicUsize>);

thread_local! {
    /// It has a constant initial value and no destructor, so the allocator may use it.
    static CURRENT: Cell<ManuallyDrop<Option<Account>>> = const { Cell::new(ManuallyDrop::new(None)) };
}

impl Account {
    pub fn held(&self) -> u64 {
        self.0.load(Relaxed) as u64
    }
}

/// Has this thread charge another account, or none. Returns the one that it charged before.
pub(super) fn switch_to(account: Option<Account>) -> Option<Account> {
    ManuallyDrop::into_inner(CURRENT.replace(ManuallyDrop::new(account)))
}

/// Some bytes that count against an account until this is dropped.
pub(super) struct Charge {
    account: Option<Account>,
    bytes: AtomicUsize,
}

impl Charge {
    /// Charges this thread's work, if it has any. It does not allocate.
    pub fn of(bytes: usize) -> Self {
        let account = switch_to(None);
        switch_to(account.clone());
        let charge = Self { account, bytes: AtomicUsize::new(0) };
        charge.raise_to(bytes);
        charge
    }

    pub fn raise_to(&self, bytes: usize) {
        if let Some(Account(held)) = &self.account {
            held.fetch_add(bytes.saturating_sub(self.bytes.fetch_max(bytes, Relaxed)), Relaxed);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if let Some(Account(held)) = &self.account {
            held.fetch_sub(*self.bytes.get_mut(), Relaxed);
        }
    }
}
