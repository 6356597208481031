//! The memory budget of the process: what has been allocated, what the limit is, and what happens at it.
//!
//! - `count` counts every allocation. [`CountingAllocator`] covers the heap and [`Pages`] counts itself, so code
//!   that has never heard of the budget is counted too.
//! - `budget` holds the limit. The count says when to look, and the kernel's figure decides, because memory that was
//!   allocated and never touched is not resident, and memory that was freed may still be.
//! - `stop` ends the work that overdrew. An allocator cannot refuse without aborting the process, so work is stopped
//!   at the next *safe point*: a new [`Pages`], the start of a parallel task, or a poll of its driver. Its threads share a `signal`.
//! - `spare` lists the work that was promised no memory, which is stopped before any that was. Next goes the work whose
//!   `account` is furthest beyond its promise.
//! - `freed` holds the pages of large arrays until new ones want them, while there is room to spare.
//! - `heap` keeps the C library from holding on to freed memory, and `code` lets go of unused pages of the program.
//!
//! The heap can pass the limit by what is allocated between two safe points. Code that is about to make one large
//! allocation whose size an input decides should therefore call [`check`] first.

mod account;
mod allocator;
mod budget;
mod code;
mod count;
pub(crate) mod freed;
mod heap;
mod pages;
pub(crate) mod signal;
pub(crate) mod spare;
pub(crate) mod stop;

pub use allocator::CountingAllocator;
pub use budget::{
    OutOfMemory, Reservation, Usage, check, has_to_spare, is_likely_to_spare, on_pressure, room_or_refusal,
    set_limit, usage,
};
pub(crate) use budget::{shed_if_short, trim_if_worthwhile};
pub use code::map_code_sparingly;
pub use count::{allocated, allocations_of_this_thread};
pub(crate) use heap::trim;
pub use heap::tune_heap;
pub use pages::Pages;
pub use spare::{Precedence, hold_to_promise};
pub use stop::{is_abandoned, is_overdue, keep_until_freed, room_for_task, safe_point, with_room};
