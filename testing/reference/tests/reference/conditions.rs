//! The conditions accept the reference's own answers, and refuse them once one row is changed.

use std::fs::{self, File};
use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch};
use parquet::arrow::ArrowWriter;
use phantom_format::jobs::{Id, Job};
use phantom_generate::{Model, Spec};
use phantom_reference::{Cell, Graph, Source, prove, solve};
use serde_json::json;

type Rows = Vec<(i64, i64)>;

fn int(id: &Id) -> i64 {
    let Id::Int(id) = id else { panic!("generated ids are integers") };
    *id
}

fn answer(graph: &Graph, job: &Job) -> Rows {
    let number = |cells: Vec<Cell>| match &cells[..] {
        [Cell::Count(count)] => *count as i64,
        [Cell::Label(id)] => int(id),
        _ => 0,
    };
    solve(graph, job).unwrap().rows().map(|(id, cells)| (int(&id), number(cells))).collect()
}

fn is_accepted(source: &Source, job: &Job, rows: &Rows) -> bool {
    let folder = tempfile::tempdir().unwrap();
    let (ids, values): (Vec<_>, Vec<_>) = rows.iter().copied().unzip();
    let column = |numbers| Arc::new(Int64Array::from(numbers)) as ArrayRef;
    let batch = RecordBatch::try_from_iter([("id", column(ids)), ("value", column(values))]).unwrap();
    fs::create_dir(folder.path().join(&job.name)).unwrap();
    let file = File::create(folder.path().join(&job.name).join("result.parquet")).unwrap();
    let mut writer = ArrowWriter::try_new(file, batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.close().unwrap();
    prove(source, std::slice::from_ref(job), folder.path()).unwrap()[0].is_ok()
}

#[test]
fn only_the_right_answer_meets_the_conditions() {
    let source = Source::Generated(Spec::new(Model::Payments, 20_000));
    let filter = "risk >= 0.5";
    let job = |mut job: serde_json::Value| {
        (job["name"], job["where"]) = ("a".into(), filter.into());
        phantom_format::jobs::parse_job(&job).unwrap()
    };
    let components = job(json!({"algorithm": "cc"}));
    let cores = job(json!({"algorithm": "kcore"}));
    let graph = Graph::read(&source, std::slice::from_ref(&cores)).unwrap();
    let (hub, _) = answer(&graph, &cores).into_iter().max_by_key(|&(_, core)| core).unwrap();
    let outsider =
        graph.ids().iter().map(int).find(|&id| answer(&graph, &cores).iter().all(|row| row.0 != id));

    let searches = [("out", 99), ("in", 99), ("both", 2)].map(|(way, depth)| {
        job(json!({"algorithm": "bfs", "sources": [hub], "direction": way, "max_depth": depth}))
    });
    for job in searches.iter().chain([&components, &cores, &job(json!({"algorithm": "kcore", "k": 3}))]) {
        let right = answer(&graph, job);
        assert!(right.len() > 20 && is_accepted(&source, job, &right), "{job:?}");
        let refuses = |change: &dyn Fn(&mut Rows)| {
            let mut rows = right.clone();
            change(&mut rows);
            rows == right || !is_accepted(&source, job, &rows)
        };
        assert!(refuses(&|rows| rows.push((outsider.unwrap(), rows[0].1))), "{job:?}");
        for row in (0..right.len()).step_by(right.len() / 6) {
            assert!(refuses(&|rows| _ = rows.remove(row)), "{job:?} without row {row}");
            assert!(refuses(&|rows| rows[row].1 = rows[rows.len() - 1 - row].1), "{job:?} at row {row}");
        }
        if job.algorithm == "kcore" {
            assert!(refuses(&|rows| rows.clear()), "{job:?} with no rows");
        }
        if job == &cores {
            for most in [0, 1] {
                let cap = |rows: &mut Rows| rows.iter_mut().for_each(|row| row.1 = row.1.min(most));
                assert!(refuses(&cap), "no core above {most}");
            }
        }
        if job.algorithm == "cc" {
            assert!(refuses(&|rows| rows.iter_mut().for_each(|row| row.1 = right[0].0)), "all in one");
        }
    }
}
