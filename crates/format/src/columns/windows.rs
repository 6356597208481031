//! Finds out whether a `window` would measure some times in another unit than its user means.
//!
//! Integers may only spell dates, as 20260228 does, and their differences then measure nothing. Timestamps may be dates, as
//! pandas keeps them, and a small number is then one of days.

use super::{Kind, time};

/// Whether a bare `number` may be meant as days, beside times that are whole days apart. An hour or more is seconds, and so is any
/// multiple of five minutes.
pub fn may_be_days(number: u64) -> bool {
    number < 3600 && !number.is_multiple_of(300)
}

/// How many of some times may be dates, and how many are not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Census(pub [u64; 2]);

impl Census {
    /// That of some `times` of one `kind`. Placeholders among integers count as neither.
    pub fn of(kind: Kind, times: impl IntoIterator<Item = i64>) -> Self {
        /// So many tell which are in the majority.
        const ENOUGH: usize = 4096;
        let mut times = times.into_iter();
        let mut counts = [0; 2];
        match kind {
            Kind::Timestamp => {
                _ = times.try_for_each(|at| {
                    let is_date = at % time::DAY == 0 || at.unsigned_abs() == i64::MAX as u64;
                    counts[usize::from(!is_date)] += 1;
                    is_date.then_some(())
                });
            }
            Kind::Int => {
                let known = times.filter(|&number| !is_placeholder(number)).take(ENOUGH);
                known.for_each(|number| counts[usize::from(!spells_a_date(number))] += 1);
            }
            _ => {}
        }
        Self(counts)
    }

    /// Whether a job's times of some `kind` need to be counted, for a `window` as it is written.
    pub fn is_needed(kind: Kind, window: u64) -> bool {
        window > 0 && (kind == Kind::Int || (kind == Kind::Timestamp && may_be_days(window)))
    }

    /// Fails if the times are dates: most of some integers, or all of some timestamps.
    pub fn check(self, kind: Kind) -> Result<(), &'static str> {
        match (kind, self.0) {
            (Kind::Int, [dates, others]) if dates > others => Err(
                "its times are integers that spell dates, so `window` cannot measure them: 20260228 and 20260301 are 73 \
                 apart; load that column with --type COLUMN=date or timestamp",
            ),
            (Kind::Timestamp, [dates, 0]) if dates > 0 => Err(
                "its times are all midnights, and a `window` over timestamps is in seconds; write 86400 for each day, or 0 \
                 for the same day",
            ),
            _ => Ok(()),
        }
    }
}

/// Warehouses write 0, -1, 10101 or 99991231 for a day that is not known or has not come.
fn is_placeholder(number: i64) -> bool {
    let is_last_year = |digits: u32| number / 10i64.pow(digits - 4) == 9999;
    number <= 0 || number == 10101 || [6, 8, 14].into_iter().any(is_last_year)
}

/// Whether the digits of a `number` are a month of 1900 to 2199, perhaps with its day, hour, minute, second and millisecond.
fn spells_a_date(number: i64) -> bool {
    let wholes = [100_000_000, 1_000_000, 10_000, 100, 1].map(|missing| number.saturating_mul(missing));
    let mut wholes = wholes.into_iter().chain([number / 1000]).enumerate();
    wholes.find(|(_, whole)| (19_000_100_000_000..22_000_000_000_000).contains(whole)).is_some_and(
        |(form, whole)| {
            let first_day = if form == 0 { 1_000_000 } else { 0 };
            time::parse_basic(&(whole + first_day).to_string()).is_some()
        },
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integers_are_dates_if_most_are_and_timestamps_if_all_are() {
        let is_refused = |kind, times: &[i64]| Census::of(kind, times.iter().copied()).check(kind).is_err();
        for dates in [
            &[20260228, 0, -1, 99991231, 99991231][..],
            &[20260228, 20260301, 20260231],
            &[202612, 202701],
            &[202602281030, 20260228103000, 20260228103000123, 2026022810],
        ] {
            assert!(is_refused(Kind::Int, dates), "{dates:?}");
        }
        for others in [&[][..], &[0], &[1, 2, 20260228], &[1772236800, 1772236800000], &[202613, 202650]] {
            assert!(!is_refused(Kind::Int, others), "{others:?}");
        }
        assert!(is_refused(Kind::Timestamp, &[time::DAY, 3 * time::DAY]));
        assert!(!is_refused(Kind::Timestamp, &[time::DAY, 3 * time::DAY, 1]));
    }
}
