//! The check of a lifted graph accepts what the plain reference computes on the whole graph, and refuses planted errors.

use std::collections::BTreeSet;

use anyhow::Result;
use phantom_format::columns::{Column, Field};
use phantom_format::jobs::{Id, Job, parse_job};
use phantom_generate::{Model, Night, Spec};
use phantom_reference::{Cell, Expected, Graph, Quotient, Source, Tally, check_each, solve};
use serde_json::json;

/// An id, and the value beside it if there is one.
type Rows = Vec<(i64, Option<Cell>)>;

struct Lifted {
    spec: Spec,
    night: Vec<Job>,
    whole: Graph,
    quotient: Quotient,
}

impl Lifted {
    fn new(vertices: u64, edges: u64) -> Self {
        let spec = Spec { vertices: Some(vertices), ..Spec::new(Model::Lifted, edges) };
        let night = spec.night(Night::Standard).unwrap();
        let whole = Graph::read(&Source::Generated(spec.clone()), &night).unwrap();
        Self { quotient: Quotient::new(&spec).unwrap(), spec, night, whole }
    }

    /// The plain reference's answer, which knows nothing of fibres.
    fn answer(&self, job: &Job) -> Rows {
        solve(&self.whole, job).unwrap().rows().map(|(id, mut cells)| (int(&id), cells.pop())).collect()
    }

    fn accepts_the_plain_answers(&self, jobs: &[Job]) {
        let verdicts =
            check_each(&self.whole, jobs, |job| check(&self.quotient.solve(job)?, job, &self.answer(job)));
        jobs.iter().zip(verdicts).for_each(|(job, verdict)| assert!(verdict.is_ok(), "{job:?}: {verdict:?}"));
        assert_eq!(
            self.quotient.lifted_size(),
            (self.whole.ids().len() as u64, self.whole.edge_count() as u64)
        );
    }
}

fn int(id: &Id) -> i64 {
    let Id::Int(id) = id else { panic!("generated ids are integers") };
    *id
}

/// Checks the rows in three parts, as three machines would.
fn check(expected: &Expected, job: &Job, rows: &Rows) -> Result<()> {
    let name = match job.algorithm.as_str() {
        "bfs" => "distance",
        "cc" => "component",
        "kcore" => "core",
        "pagerank" => "rank",
        _ => "score",
    };
    let mut tally = Tally::default();
    for part in rows.chunks(rows.len() / 3 + 1) {
        let mut integers = Vec::new();
        let mut reals = Vec::new();
        for cell in part.iter().flat_map(|row| &row.1) {
            match cell {
                Cell::Count(count) => integers.push(*count as i64),
                Cell::Label(id) => integers.push(int(id)),
                Cell::Real(real) => reals.push(*real),
                Cell::Null | Cell::Time(_) | Cell::Bool(_) | Cell::Decimal(_) => {
                    unreachable!("no answer here has one")
                }
            }
        }
        let ids = Column::ints(part.iter().map(|row| row.0).collect());
        let mut columns = vec![ids, Column::ints(integers), Column::floats(reals)];
        columns.retain(|column| !column.is_empty());
        let fields =
            ["id", name].into_iter().zip(&columns).map(|(name, column)| Field::new(name, column.kind()));
        tally = tally + expected.check(&fields.collect::<Vec<_>>(), &columns)?;
    }
    expected.conclude(tally)
}

fn job(mut fields: serde_json::Value) -> Job {
    fields["name"] = "a".into();
    parse_job(&fields).unwrap()
}

#[test]
fn the_quotient_gives_the_answers_of_a_whole_night() {
    let lifted = Lifted::new(9_000, 150_000);
    lifted.accepts_the_plain_answers(&lifted.night);
}

#[test]
fn the_quotient_gives_the_answers_on_three_levels() {
    let lifted = Lifted::new(345_000, 1_500_000);
    assert_eq!(lifted.spec.lift().unwrap().fibres(), 3 * (345_000 / 73));
    let two_of =
        |algorithm| lifted.night.iter().filter(move |job| job.algorithm == algorithm).take(2).cloned();
    let mut jobs: Vec<_> =
        ["bfs", "cc", "kcore", "pagerank", "betweenness"].into_iter().flat_map(two_of).collect();
    jobs.push(job(json!({"algorithm": "kcore"})));
    jobs.push(job(json!({"algorithm": "cc", "where": "kind = 'personal'"})));
    lifted.accepts_the_plain_answers(&jobs);
}

#[test]
fn planted_errors_are_refused() {
    let lifted = Lifted::new(9_000, 150_000);
    let lift = lifted.spec.lift().unwrap();
    let place = |id| lift.locate(id).unwrap();
    let filter = "risk >= 0.25";
    let inside = |mut fields: serde_json::Value| {
        fields["where"] = filter.into();
        job(fields)
    };
    let core = lifted.answer(&inside(json!({"algorithm": "kcore", "k": 5})));
    let sources: Vec<_> =
        core.iter().map(|row| row.0).filter(|&id| lift.bits_of(place(id).fibre) == 0).take(4).collect();
    let fewer = &sources[1..];
    let kept: BTreeSet<_> =
        lifted.answer(&inside(json!({"algorithm": "cc"}))).iter().map(|row| row.0).collect();
    let outsider = lifted.whole.ids().iter().map(int).find(|id| !kept.contains(id)).unwrap();

    // Each job, and another whose answer is what a small mistake in the first would give.
    let cases = [
        (json!({"algorithm": "bfs", "sources": sources}), json!({"sources": fewer})),
        (json!({"algorithm": "cc"}), json!({"where": "TRUE"})),
        (json!({"algorithm": "kcore"}), json!({"where": "TRUE"})),
        (json!({"algorithm": "kcore", "k": 5}), json!({"k": 6})),
        (json!({"algorithm": "pagerank"}), json!({"iterations": 200})),
        (json!({"algorithm": "pagerank", "sources": sources}), json!({"iterations": 19})),
        (json!({"algorithm": "betweenness", "sources": sources}), json!({"sources": fewer})),
    ];
    for (fields, mistake) in cases {
        let right_job = inside(fields);
        let expected = lifted.quotient.solve(&right_job).unwrap();
        let right = lifted.answer(&right_job);
        check(&expected, &right_job, &right).unwrap();
        let refuses = |what: &str, plant: &dyn Fn(&mut Rows)| {
            let mut rows = right.clone();
            plant(&mut rows);
            assert!(rows != right, "{what} changes nothing in {right_job:?}");
            assert!(check(&expected, &right_job, &rows).is_err(), "{what} passes for {right_job:?}");
        };

        // A row in a large fibre, with another member of that fibre.
        let is_worth_testing =
            |row: &usize| place(right[*row].0).member > 0 && right[*row].1 != Some(Cell::Real(0.0));
        let row = (0..right.len()).find(is_worth_testing).unwrap();
        let twin = (row + 1..right.len())
            .find(|&other| place(right[other].0).fibre == place(right[row].0).fibre)
            .unwrap();
        refuses("a missing row", &|rows| _ = rows.remove(row));
        refuses("no rows", &|rows| rows.clear());
        refuses("a repeated row", &|rows| rows.push(rows[row].clone()));
        refuses("a row in place of another of its fibre", &|rows| rows[twin] = rows[row].clone());
        refuses("a vertex that is filtered out", &|rows| rows[row].0 = outsider);
        refuses("an id that is no vertex", &|rows| rows[row].0 += 1);

        let mut mistaken = serde_json::to_value(&right_job).unwrap();
        mistaken.as_object_mut().unwrap().extend(mistake.as_object().unwrap().clone());
        let mut mistaken = lifted.answer(&job(mistaken));
        mistaken.retain(|row| kept.contains(&row.0));
        refuses("the answer to nearly the same job", &|rows| rows.clone_from(&mistaken));
        if right[row].1.is_none() {
            continue;
        }

        let change_all = |rows: &mut [(i64, Option<Cell>)], change: &dyn Fn(&Cell) -> Cell| {
            rows.iter_mut().flat_map(|row| &mut row.1).for_each(|cell| *cell = change(cell));
        };
        let nudge = |cell: &Cell| match cell {
            Cell::Count(count) => Cell::Count(count + 1),
            Cell::Real(rank) if right_job.algorithm == "pagerank" => {
                Cell::Real(rank + 2e-6 * rank.max(1.0 / right.len() as f64))
            }
            Cell::Real(score) => Cell::Real(score + 2e-6 * score.max(1.0)),
            _ => Cell::Label(Id::Int(outsider)),
        };
        let zero = |cell: &Cell| if matches!(cell, Cell::Real(_)) { Cell::Real(0.0) } else { Cell::Count(0) };
        refuses("one wrong value", &|rows| change_all(&mut rows[row..=row], &nudge));
        refuses("all zeros", &|rows| change_all(rows, &zero));
        refuses("values that are one row out", &|rows| {
            rows.iter_mut()
                .zip(right.iter().cycle().skip(1))
                .for_each(|(row, next)| row.1.clone_from(&next.1));
        });
        match (right_job.algorithm.as_str(), &right[row].1) {
            (_, Some(Cell::Real(_))) => refuses("a NaN", &|rows| rows[row].1 = Some(Cell::Real(f64::NAN))),
            // Every vertex still has the neighbours that its core number needs.
            ("kcore", _) => refuses("a lower fixed point", &|rows| {
                change_all(rows, &|cell| {
                    if let Cell::Count(4..) = cell { Cell::Count(3) } else { cell.clone() }
                })
            }),
            ("cc", _) => refuses_wrong_labels(&right, &|id| place(id).fibre, &refuses),
            _ => {}
        }
    }
}

type Refuses<'a> = dyn Fn(&str, &dyn Fn(&mut Rows)) + 'a;

fn refuses_wrong_labels(right: &Rows, fibre_of: &dyn Fn(i64) -> u64, refuses: &Refuses) {
    let label = |id| Some(Cell::Label(Id::Int(id)));
    let relabel = |rows: &mut [(i64, Option<Cell>)], old, new| {
        rows.iter_mut().filter(|row| row.1 == label(old)).for_each(|row| row.1 = label(new));
    };
    let first_not_its_own_label = right.iter().position(|row| row.1 != label(row.0)).unwrap();
    let (second, Some(Cell::Label(Id::Int(smallest)))) = right[first_not_its_own_label] else {
        unreachable!()
    };
    refuses("a label that is not the smallest", &|rows| relabel(rows, smallest, second));
    refuses("a component in two", &|rows| relabel(&mut rows[first_not_its_own_label..], smallest, second));
    refuses("every vertex alone", &|rows| rows.iter_mut().for_each(|row| row.1 = label(row.0)));

    let roots: Vec<_> = right.iter().filter(|row| row.1 == label(row.0)).map(|row| row.0).collect();
    let twin_of = |&a: &i64| Some((a, *roots.iter().find(|&&b| b > a && fibre_of(a) == fibre_of(b))?));
    let (a, b) = roots.iter().find_map(twin_of).unwrap();
    refuses("two copies of a component as one", &|rows| relabel(rows, b, a));
}

#[test]
fn a_job_that_could_tell_a_fibres_members_apart_is_refused() {
    let lifted = Lifted::new(9_000, 20_000);
    let lift = lifted.spec.lift().unwrap();
    let with_bits = |bits| {
        lifted.whole.ids().iter().map(int).find(|&id| lift.bits_of(lift.locate(id).unwrap().fibre) == bits)
    };
    assert!(lifted.quotient.solve(&job(json!({"algorithm": "bfs", "sources": [with_bits(0)]}))).is_ok());
    for fields in [
        json!({"algorithm": "bfs", "sources": [with_bits(3)]}),
        json!({"algorithm": "bfs", "sources": [with_bits(0)], "paths": true}),
        json!({"algorithm": "bfs", "sources_where": "flagged"}),
        json!({"algorithm": "cc", "where": "id > 100"}),
        json!({"algorithm": "betweenness", "samples": 4}),
        json!({"algorithm": "triangles"}),
    ] {
        assert!(lifted.quotient.solve(&job(fields.clone())).is_err(), "{fields}");
    }
}
