//! A fixed amount of something, such as memory, that requests borrow, and of which no user can take all.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A total, and the share of it that one user may hold. Requests that must wait are served in order of arrival.
pub(crate) struct Budget {
    total: Arc<Semaphore>,
    share: u32,
    /// What is left of each user's share, for as long as they hold or await any of it.
    users: Mutex<HashMap<String, Weak<Semaphore>>>,
}

/// Part of a budget, which is returned when this is dropped.
pub(crate) struct Lease {
    _of_share: OwnedSemaphorePermit,
    _of_total: OwnedSemaphorePermit,
}

impl Budget {
    /// A budget of `shares` times `share`, so that it takes that many users to make another wait.
    pub fn new(shares: usize, share: u32) -> Self {
        Self { total: Arc::new(Semaphore::new(shares * share as usize)), share, users: Mutex::default() }
    }

    /// Waits for `amount`. More than a share counts as a whole share, or it could never be had.
    pub async fn take(&self, user: &str, amount: usize) -> Lease {
        let amount = self.at_most_a_share(amount);
        // A user queues behind their own requests first, so those do not stand in other users' way.
        let of_share = self.share_of(user).acquire_many_owned(amount).await.expect("it is never closed");
        let of_total = self.total.clone().acquire_many_owned(amount).await.expect("it is never closed");
        Lease { _of_share: of_share, _of_total: of_total }
    }

    /// Takes `amount` if that needs no waiting.
    pub fn try_take(&self, user: &str, amount: usize) -> Option<Lease> {
        let amount = self.at_most_a_share(amount);
        let of_share = self.share_of(user).try_acquire_many_owned(amount).ok()?;
        let of_total = self.total.clone().try_acquire_many_owned(amount).ok()?;
        Some(Lease { _of_share: of_share, _of_total: of_total })
    }

    fn at_most_a_share(&self, amount: usize) -> u32 {
        amount.min(self.share as usize) as u32
    }

    fn share_of(&self, user: &str) -> Arc<Semaphore> {
        let mut users = self.users.lock();
        if let Some(share) = users.get(user).and_then(Weak::upgrade) {
            return share;
        }
        users.retain(|_, share| share.strong_count() > 0);
        let share = Arc::new(Semaphore::new(self.share as usize));
        users.insert(user.to_owned(), Arc::downgrade(&share));
        share
    }
}

impl Lease {
    /// The same bytes, which keep this lease until they have been sent and dropped.
    pub fn attach(self, bytes: Bytes) -> Bytes {
        keeping(bytes, self)
    }
}

/// The same bytes, which keep what is `held` until they have been sent and dropped.
pub(crate) fn keeping(bytes: Bytes, held: impl Send + 'static) -> Bytes {
    struct Keeping<T> {
        bytes: Bytes,
        _held: T,
    }

    impl<T> AsRef<[u8]> for Keeping<T> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }

    Bytes::from_owner(Keeping { bytes, _held: held })
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_user_who_wants_everything_leaves_the_others_their_turn() {
        let budget = Budget::new(2, 10);
        let sent = budget.take("eve", usize::MAX).await.attach(Bytes::from_static(b"an answer"));
        let mut more = Box::pin(budget.take("eve", 1));
        assert!((&mut more).now_or_never().is_none());

        let _bobs = budget.try_take("bob", 10).expect("a share is left");
        assert!(budget.try_take("ann", 1).is_none());
        drop(sent);
        assert!(more.now_or_never().is_some());
    }
}
