//! A store for tests and simulation.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;

use super::{Error, Store, Swap};

/// A store in memory. Clones share it, as coordinators share etcd.
#[derive(Clone, Default)]
pub struct Memory(Arc<Mutex<State>>);

/// What any store holds.
#[derive(Clone, Default)]
pub(super) struct State {
    pub head: Option<Bytes>,
    pub records: BTreeMap<u64, Bytes>,
}

impl State {
    pub fn records_in(&self, numbers: Range<u64>) -> Vec<Bytes> {
        self.records.range(numbers).map(|(_, record)| record.clone()).collect()
    }

    /// Makes the changes of a swap whose expectation has been checked.
    pub fn apply(&mut self, swap: Swap) {
        self.head = Some(swap.head);
        self.records.extend(swap.record);
        if let Some(first) = swap.discard_below {
            self.records = self.records.split_off(&first);
        }
    }
}

impl Memory {
    /// A separate store that holds what this one does now.
    pub fn copy(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }
}

impl Store for Memory {
    fn head(&self) -> BoxFuture<'_, Result<Option<Bytes>, Error>> {
        ready(Ok(self.0.lock().head.clone())).boxed()
    }

    fn records(&self, numbers: Range<u64>) -> BoxFuture<'_, Result<Vec<Bytes>, Error>> {
        ready(Ok(self.0.lock().records_in(numbers))).boxed()
    }

    fn swap(&self, swap: Swap) -> BoxFuture<'_, Result<Option<Bytes>, Error>> {
        let mut state = self.0.lock();
        if state.head == swap.expected {
            state.apply(swap);
        }
        ready(Ok(state.head.clone())).boxed()
    }
}
