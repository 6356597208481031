//! Whatever the API accepts, the next leader can read. `FUZZ_SEED` varies a run.

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use crate::site::Site;

/// Writes JSON by hand, because a parser would refuse or change much of it.
struct Noise(u64);

impl Noise {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 33) as usize % bound
    }

    fn pick(&mut self, choices: &[&'static str]) -> &'static str {
        choices[self.below(choices.len())]
    }

    fn field(&mut self, depth: usize) -> String {
        let key = self.pick(&[
            "$serde_json::private::RawValue",
            "$serde_json::private::Number",
            "",
            "\\u0000",
            "k",
            "sources",
            "where",
            "damping",
        ]);
        format!("\"{key}\":{}", self.value(depth))
    }

    fn value(&mut self, depth: usize) -> String {
        match self.below(if depth == 0 { 2 } else { 5 }) {
            0 => self.pick(&["1", "-0.0", "1e308", "5e-324", "18446744073709551616", "0.1", "null"]).into(),
            1 => self.pick(&[r#""""#, r#""[1]""#, r#""{\"name\":\"other\"}""#, r#""\ud83d\udca5""#]).into(),
            2 => format!("[{}]", self.value(depth - 1)),
            3 => format!("{{\"z\":0,{}}}", self.field(depth - 1)),
            _ => {
                // About as deep as the parser goes.
                let levels = 118 + self.below(10);
                "[".repeat(levels) + &"]".repeat(levels)
            }
        }
    }
}

#[test]
fn every_job_that_was_accepted_is_the_same_after_a_restart() -> Result<()> {
    let seed = std::env::var("FUZZ_SEED").map_or(Ok(1), |text| text.parse())?;
    let mut noise = Noise(seed);
    let site = Site::start("")?;
    let submit = |body: &str| site.send(Some(&site.ann), "POST", "/v1/batches", body);
    let mut accepted = Vec::new();
    for key in 0..200 {
        let algorithm = noise.pick(&["cc", "kcore", "pagerank"]);
        let job = format!(r#"{{"name":"j","algorithm":"{algorithm}",{}}}"#, noise.field(2));
        let body = format!(r#"{{"key":"{key}","graph":"g","jobs":[{job}]}}"#);
        let answer = submit(&body)?;
        ensure!(answer.status < 500, "seed {seed}: {body}: {answer:?}");
        if answer.status == 200 {
            accepted.push((body, answer.json()?["id"].take()));
        }
    }
    ensure!((50..200).contains(&accepted.len()), "{} were accepted", accepted.len());

    site.cluster.down()?;
    site.cluster.up()?;
    assert_eq!(site.cluster.command("status").json::<Value>()?["set_aside"], json!([]), "seed {seed}");
    // A key joins its batch only if the stored lines equal those that are sent.
    for (body, batch) in accepted {
        assert_eq!(submit(&body)?.json()?["id"], batch, "seed {seed}: {body}");
    }
    Ok(())
}
