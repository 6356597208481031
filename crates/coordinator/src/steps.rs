//! Counts how many stored objects and splits the leader looks at, so that tests can bound the work of one event without a clock.
//! Outside tests it does nothing.

#[cfg(test)]
thread_local! {
    static TAKEN: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
    static REVIEWS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// Notes so many steps.
#[cfg_attr(not(test), expect(unused_variables))]
pub fn take(steps: usize) {
    #[cfg(test)]
    TAKEN.set(TAKEN.get() + steps);
}

/// Notes a step for each item that is drawn.
pub fn counted<I: IntoIterator>(items: I) -> impl Iterator<Item = I::Item> {
    items.into_iter().inspect(|_| take(1))
}

/// How many this thread has taken.
#[cfg(test)]
pub fn taken() -> usize {
    TAKEN.get()
}

/// Notes a review that looks at every node or every shard.
pub fn review() {
    #[cfg(test)]
    REVIEWS.set(REVIEWS.get() + 1);
}

/// How many this thread has made.
#[cfg(test)]
pub fn reviews() -> usize {
    REVIEWS.get()
}
