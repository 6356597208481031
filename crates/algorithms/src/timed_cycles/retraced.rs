//! Paths that have passed a source, and carry its key.
//!
//! One is worth keeping unless another with its tag has left the pivot no earlier, has come no later, and has a source that is no greater.
//! So those of many sources still merge at a hub, though not into plain stairs.

use std::borrow::Cow;
use std::cmp::Reverse;

use bytemuck::{Pod, Zeroable};

use super::labels::Label;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Retraced {
    pub label: Label,
    pub source: i64,
}

/// Of the paths so far, which come in order of tag and time, those that no other is as good as in both origin and source. Both of those rise.
#[derive(Default)]
struct Front(Vec<Retraced>);

impl Front {
    /// Adds a path and says so, unless an earlier one is as good. `leave` is given those that it is as good as with its time, and
    /// those of an earlier tag with none.
    fn add(&mut self, path: Retraced, mut leave: impl FnMut(Retraced, Option<i64>)) -> bool {
        if self.0.first().is_some_and(|first| first.label.tag != path.label.tag) {
            self.0.drain(..).for_each(|earlier| leave(earlier, None));
        }
        let no_earlier = self.0.partition_point(|it| it.label.origin < path.label.origin);
        if self.0.get(no_earlier).is_some_and(|it| it.source <= path.source) {
            return false;
        }
        let bettered = self.0.partition_point(|it| it.source < path.source)
            ..self.0.partition_point(|it| it.label.origin <= path.label.origin);
        self.0.splice(bettered, [path]).for_each(|earlier| leave(earlier, Some(path.label.time)));
        true
    }
}

/// Moves the wanted paths that are worth keeping to the front, in order of tag and time, and says how many they are.
pub fn keep_best(paths: &mut [Retraced], is_wanted: impl Fn(&Label) -> bool) -> usize {
    let wanted = keep(paths, |path| is_wanted(&path.label));
    paths[..wanted]
        .sort_unstable_by_key(|it| (it.label.tag, it.label.time, Reverse(it.label.origin), it.source));
    let mut front = Front::default();
    keep(&mut paths[..wanted], |path| front.add(path, |_, _| {}))
}

/// The best of some lists of paths that have been kept.
pub fn merged<'a>(lists: impl Iterator<Item = &'a [Retraced]>) -> Cow<'a, [Retraced]> {
    let mut all = Cow::Borrowed(&[][..]);
    for list in lists.filter(|list| !list.is_empty()) {
        if all.is_empty() { all = list.into() } else { all.to_mut().extend_from_slice(list) }
    }
    if let Cow::Owned(paths) = &mut all {
        let kept = keep_best(paths, |_| true);
        paths.truncate(kept);
    }
    all
}

/// Visits each of some paths that have been kept, with the time at which one comes that is as good for all rows that follow, if any does.
pub fn sweep(paths: &[Retraced], mut visit: impl FnMut(Retraced, Option<i64>)) {
    let mut front = Front::default();
    for &path in paths {
        front.add(path, &mut visit);
    }
    front.0.into_iter().for_each(|path| visit(path, None));
}

fn keep(paths: &mut [Retraced], mut is_kept: impl FnMut(Retraced) -> bool) -> usize {
    let mut kept = 0;
    for at in 0..paths.len() {
        paths[kept] = paths[at];
        kept += usize::from(is_kept(paths[kept]));
    }
    kept
}
