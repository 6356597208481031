//! Some accounts and their payments, kept as plain lists, and what the answers to questions about them must be.
//!
//! It shares nothing with the cluster or the reference, and not even the readers of input: it writes the files that those read.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, ensure};
use phantom_api::{self as api, Direction, Edges, EdgesRequest};
use phantom_format::jobs::Id;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use crate::nights::write;

const ACCOUNTS: i64 = 150;
/// The others are named only by payments.
const LISTED: usize = 120;
const PAYMENTS: usize = 1200;

/// A filter as a user writes it, and as it is understood.
pub type Filter = (Option<&'static str>, fn(&Payment) -> bool);

pub const FILTERS: [Filter; 4] = [
    (None, |_| true),
    (Some("amount >= 8"), |it| it.amount >= 8),
    (Some("ts < 12"), |it| it.ts.is_some_and(|ts| ts < 12)),
    (Some("src < dst AND amount > 2"), |it| it.src < it.dst && it.amount > 2),
];

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Payment {
    src: Id,
    dst: Id,
    amount: i64,
    ts: Option<i64>,
}

pub struct Ledger {
    /// The first is a hub.
    ids: Vec<Id>,
    /// The `risk` and the `town` of every vertex.
    properties: BTreeMap<Id, Value>,
    payments: Vec<Payment>,
}

impl Ledger {
    /// Draws a ledger with many equal times and equal rows, and writes it into `folder`.
    pub fn write(folder: &Path, has_text_ids: bool, random: &mut SmallRng) -> Result<(Self, api::Files)> {
        let id = |number: i64| {
            if has_text_ids { Id::Text(format!("a{number}")) } else { Id::Int(7 * number - 300) }
        };
        let ids = Vec::from_iter((0..ACCOUNTS).map(id));
        let mut ledger = Self { ids, properties: BTreeMap::new(), payments: Vec::new() };
        let field = |value: &Value| if value.is_null() { String::new() } else { value.to_string() };

        let mut accounts = Vec::new();
        for id in &ledger.ids[..LISTED] {
            let risk = json!(random.random_ratio(9, 10).then(|| random.random_range(0..10)));
            let town = json!(["Ely", "York", "Bath"].choose(random));
            accounts.push(format!("{id},{},{town}\n", field(&risk)));
            ledger.properties.insert(id.clone(), json!({"risk": risk, "town": town}));
        }
        let mut rows = Vec::new();
        for _ in 0..PAYMENTS {
            let [src, dst] = [(); 2].map(|()| ledger.any_account(random));
            let amount = random.random_range(1..10);
            let ts = random.random_ratio(9, 10).then(|| random.random_range(-5..20));
            for id in [&src, &dst] {
                ledger.properties.entry(id.clone()).or_insert(json!({"risk": null, "town": null}));
            }
            for _ in 0..if random.random_ratio(1, 10) { 2 } else { 1 } {
                rows.push(format!("{src},{dst},{amount},{}\n", field(&json!(ts))));
                ledger.payments.push(Payment { src: src.clone(), dst: dst.clone(), amount, ts });
            }
        }

        let [edges, vertices] = ["payments.csv", "accounts.csv"].map(|name| folder.join(name));
        write(&edges, "src,dst,amount,ts", rows.into_iter(), 0)?;
        write(&vertices, "id,risk,town", accounts.into_iter(), 0)?;
        let files = api::Files {
            edges: vec![edges.display().to_string()],
            vertices: vec![vertices.display().to_string()],
            edge_columns: vec!["amount".into(), "ts".into()],
            ..api::Files::default()
        };
        Ok((ledger, files))
    }

    /// Mostly a busy one. The last few are often no vertices.
    pub fn any_account(&self, random: &mut SmallRng) -> Id {
        self.ids[(random.random::<f64>().powi(4) * ACCOUNTS as f64) as usize].clone()
    }

    /// As [`any_account`](Self::any_account), but now and then an id that no vertex has.
    pub fn any_id(&self, random: &mut SmallRng) -> Id {
        match self.any_account(random) {
            id if random.random_ratio(9, 10) => id,
            Id::Int(id) => Id::Int(id + 1),
            Id::Text(id) => Id::Text(id + "?"),
        }
    }

    /// There are none if it is no vertex.
    pub fn properties(&self, id: &Id) -> Option<&Value> {
        self.properties.get(id)
    }

    /// Checks the answer to a `request` for the latest rows at some distinct `ids`, whose filter is `passes`.
    pub fn check_latest(
        &self,
        ids: &[Id],
        request: &EdgesRequest,
        passes: fn(&Payment) -> bool,
        answer: &Edges,
    ) -> Result<()> {
        let unknown = ids.iter().filter(|id| self.properties(id).is_none()).map(|id| json!(id));
        ensure!(unknown.eq(answer.unknown.iter().cloned()), "it does not know {:?}", answer.unknown);
        let mut spare = payments_in(answer)?;
        let time = |it: &Payment| if request.time.as_deref() == Some("ts") { it.ts } else { Some(it.amount) };
        ensure!(spare.is_sorted_by_key(|it| Reverse(time(it))), "the latest rows do not lead: {spare:?}");
        let mut unused = Vec::from_iter(self.payments.iter().filter(|it| passes(it)));
        let passing = unused.clone();
        for found in &spare {
            let position = unused.iter().position(|&it| it == found);
            ensure!(position.map(|at| unused.swap_remove(at)).is_some(), "there is no further row {found:?}");
        }

        // Each vertex must pick the rows that are later than its cutoff, and fill its count with any of those at the cutoff.
        let mut choices = Vec::new();
        for id in ids {
            let is_at = |it: &Payment| {
                it.src == *id && request.direction != Some(Direction::In)
                    || it.dst == *id && request.direction != Some(Direction::Out)
            };
            let mut own = Vec::from_iter(passing.iter().copied().filter(|it| is_at(it)));
            own.sort_by_key(|it| Reverse(time(it)));
            let picked = &own[..own.len().min(request.latest.unwrap_or(0) as usize)];
            let Some(cutoff) = picked.last().map(|it| time(it)) else { continue };
            let is_later = |it: &Payment| is_at(it) && time(it) > cutoff;
            let missing = unused.iter().find(|it| is_later(it));
            ensure!(missing.is_none(), "{id} has not picked {missing:?}");
            let is_tied = move |it: &Payment| is_at(it) && time(it) == cutoff;
            let wanted = picked.iter().filter(|it| is_tied(it)).count();
            let left = unused.iter().filter(|it| is_tied(it)).count();
            let tied = own.iter().filter(|it| is_tied(it)).count();
            ensure!(tied - left >= wanted, "{id} has picked too few rows of the time {cutoff:?}");
            spare.retain(|it| !is_later(it));
            choices.push((is_tied, wanted));
        }
        // By Hall's theorem the other rows can be shared out, unless some vertices alone could have picked more than they want.
        for some in 0..1 << choices.len() {
            let (inside, outside): (Vec<_>, Vec<_>) =
                choices.iter().enumerate().partition(|(number, _)| some >> number & 1 == 1);
            let theirs = spare.iter().filter(|it| outside.iter().all(|(_, (is_tied, _))| !is_tied(it)));
            let wanted: usize = inside.iter().map(|(_, (_, wanted))| wanted).sum();
            ensure!(theirs.count() <= wanted, "some of these rows are too many: {spare:?}");
        }
        Ok(())
    }
}

fn payments_in(answer: &Edges) -> Result<Vec<Payment>> {
    let names = Vec::from_iter(answer.columns.iter().map(|column| &column.name));
    ensure!(names == ["src", "dst", "amount", "ts"] && answer.next.is_none(), "{answer:?}");
    let payment = |row: usize| {
        let cells = Value::from_iter(answer.columns.iter().map(|column| column.values[row].clone()));
        let (src, dst, amount, ts) = serde_json::from_value(cells)?;
        Ok(Payment { src, dst, amount, ts })
    };
    (0..answer.columns[0].values.len()).map(payment).collect()
}

#[cfg(test)]
mod tests {
    use phantom_api::RowsColumn;

    use super::*;

    /// Each is `src`, `dst`, `amount` and `ts`.
    const ROWS: [[i64; 4]; 6] =
        [[1, 2, 0, 9], [1, 3, 1, 5], [3, 1, 2, 5], [2, 3, 3, 5], [2, 3, 4, 5], [1, 3, 5, 1]];

    /// Whether those of the rows may be the two latest at the vertices 1 and 2.
    fn is_accepted(rows: &[usize]) -> bool {
        let ids = [1, 2].map(Id::Int);
        let payment = |[src, dst, amount, ts]: [i64; 4]| Payment {
            src: Id::Int(src),
            dst: Id::Int(dst),
            amount,
            ts: Some(ts),
        };
        let properties = ids.iter().map(|id| (id.clone(), Value::Null)).collect();
        let ledger = Ledger { ids: ids.to_vec(), properties, payments: ROWS.map(payment).into() };
        let column = |(at, name): (usize, &str)| RowsColumn {
            name: name.into(),
            kind: "integer".into(),
            values: rows.iter().map(|&row| ROWS[row][at].into()).collect(),
            decimal: None,
        };
        let columns = ["src", "dst", "amount", "ts"].into_iter().enumerate().map(column).collect();
        let request = EdgesRequest { latest: Some(2), time: Some("ts".into()), ..EdgesRequest::default() };
        ledger
            .check_latest(
                &ids,
                &request,
                |_| true,
                &Edges { columns, next: None, time: None, unknown: Vec::new() },
            )
            .is_ok()
    }

    #[test]
    fn any_of_the_tied_rows_will_do_but_no_more_and_no_fewer() {
        assert!(is_accepted(&[0, 1, 3]) && is_accepted(&[0, 4, 2]));
        for wrong in
            [&[1, 3][..], &[0, 1], &[0, 1, 2], &[0, 1, 2, 3], &[0, 1, 3, 5], &[0, 0, 1, 3], &[1, 0, 3]]
        {
            assert!(!is_accepted(wrong), "{wrong:?}");
        }
    }
}
