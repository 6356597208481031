//! Messages of any size, over an exchange whose batches are bounded.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use phantom_transport::{Exchange, Received};

/// The last byte of a batch says what it is.
const WHOLE: u8 = 0;
const FRAGMENT: u8 = 1;
const LAST_FRAGMENT: u8 = 2;
const STOP: u8 = 3;

/// With its mark, a fragment fills one of the exchange's buffers, and is small for any credit window.
const FRAGMENT_BYTES: usize = (32 << 10) - 1;

pub struct Post {
    exchange: Exchange,
    /// By recipient, so that the fragments of two messages do not mingle.
    turns: Vec<Mutex<()>>,
    /// By sender, the message that it is partway through.
    partial: Mutex<BTreeMap<usize, Vec<u8>>>,
}

pub enum Letter {
    Whole(Received),
    Joined(usize, Vec<u8>),
    /// The sender has failed, and further work is wasted.
    Stop,
}

impl Letter {
    /// The sender and the message, unless it is a [`Stop`](Self::Stop).
    pub fn open(&self) -> Option<(usize, &[u8])> {
        match self {
            Self::Whole(batch) => Some((batch.from, &batch[..batch.len() - 1])),
            Self::Joined(from, message) => Some((*from, message)),
            Self::Stop => None,
        }
    }
}

impl Post {
    pub fn new(exchange: Exchange) -> Self {
        let turns = (0..exchange.size()).map(|_| Mutex::new(())).collect();
        Self { exchange, turns, partial: Mutex::default() }
    }

    /// Never waits for room. The caller stops producing when the exchange has none.
    pub fn send(&self, to: usize, message: &[u8]) {
        let send = |bytes: &[u8], mark| {
            let mut batch = self.exchange.buffer(bytes.len() + 1);
            batch.extend_from_slice(bytes);
            batch.push(mark);
            self.exchange.send(to, batch);
        };
        if message.len() <= FRAGMENT_BYTES {
            return send(message, WHOLE);
        }
        let mark = |number| if number * FRAGMENT_BYTES < message.len() { FRAGMENT } else { LAST_FRAGMENT };
        let _turn = self.turns[to].lock();
        message.chunks(FRAGMENT_BYTES).zip(1..).for_each(|(bytes, number)| send(bytes, mark(number)));
    }

    /// Tells every other node to stop.
    pub fn raise_alarm(&self) {
        let others = (0..self.exchange.size()).filter(|&rank| rank != self.exchange.rank());
        others.for_each(|rank| self.exchange.send(rank, vec![STOP]));
    }

    pub fn receive(&self) -> Option<Letter> {
        loop {
            // Dropping a batch may write to a socket, so it outlives the lock.
            let batch;
            // A sender's batches come in order, and holding this lock keeps them so.
            let mut partial = self.partial.lock();
            batch = self.exchange.try_receive()?;
            match batch.split_last() {
                Some((&WHOLE, _)) => return Some(Letter::Whole(batch)),
                Some((&FRAGMENT, bytes)) => partial.entry(batch.from).or_default().extend_from_slice(bytes),
                Some((&LAST_FRAGMENT, bytes)) => {
                    let mut message = partial.remove(&batch.from).unwrap_or_default();
                    message.extend_from_slice(bytes);
                    return Some(Letter::Joined(batch.from, message));
                }
                _ => return Some(Letter::Stop),
            }
        }
    }
}
