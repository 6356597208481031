//! Fuzzes the API from its OpenAPI file. `FUZZ_SEED` and `FUZZ_ROUNDS` vary and lengthen a run.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde_json::{Map, Value, json};

use crate::site::{Site, routes};

/// Makes values that follow a schema, mostly: a valid request goes deeper than noise would.
struct Fuzzer<'a> {
    openapi: &'a Value,
    site: &'a Site,
    state: u64,
    /// Ids that exist, which a random number would seldom be.
    jobs: Vec<u64>,
}

impl<'a> Fuzzer<'a> {
    fn below(&mut self, bound: usize) -> usize {
        self.state = self.state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.state >> 33) as usize % bound
    }

    fn pick(&mut self, choices: Value) -> Value {
        choices[self.below(choices.as_array().map_or(1, Vec::len))].clone()
    }

    fn hostile(&mut self) -> Value {
        let long = "x".repeat(5000);
        let nested = "(".repeat(5000);
        self.pick(json!([
            null,
            true,
            -1,
            0,
            0.5,
            1e308,
            u32::MAX,
            u64::MAX,
            i64::MIN,
            [],
            [[]],
            {},
            "",
            "..",
            "\0",
            "é💥",
            long,
            nested
        ]))
    }

    /// What a user might well put in a field of this name.
    fn plausible(&mut self, name: &str) -> Option<Value> {
        let choices = match name {
            "graph" => json!(["g"]),
            "key" | "name" | "user" => json!([format!("n{}", self.below(1000))]),
            "model" => json!(["rmat", "chung-lu", "payments"]),
            "mirroring" => json!(["partial", "none", "full", "full-records"]),
            "edges" => json!([self.site.path("open/edges.csv")]),
            "algorithm" => json!(["bfs", "cc", "kcore", "pagerank", "betweenness"]),
            "where" | "edge_where" => json!(["id > 1", "src < 2"]),
            "with" => json!(["", "id"]),
            "pattern" => json!(["*", "g", "[a-z]?"]),
            "sources" => json!([[1], [2, 3], [99]]),
            _ => return None,
        };
        Some(self.pick(choices))
    }

    fn value(&mut self, name: &str, schema: &Value) -> Value {
        if self.below(12) == 0 {
            let value = self.hostile();
            // That many edges or vertices are a valid request, which would fill the disk.
            return if value == u32::MAX && ["edges", "vertices"].contains(&name) {
                json!(u64::MAX)
            } else {
                value
            };
        }
        if schema["$ref"] == "#/components/schemas/JobId" && !self.jobs.is_empty() {
            return self.pick(json!(self.jobs));
        }
        if let Some(target) = schema["$ref"].as_str().and_then(|path| self.openapi.pointer(&path[1..])) {
            return self.value(name, target);
        }
        if schema["oneOf"].is_array() {
            let variant = self.pick(schema["oneOf"].clone());
            return self.value(name, &variant);
        }
        match schema["type"].as_str().or(schema["type"][0].as_str()) {
            Some("object") if name == "jobs" => self.job(),
            Some("object") => self.object(schema),
            Some("array") => (0..self.below(4)).map(|_| self.value(name, &schema["items"])).collect(),
            Some("boolean") => json!(self.below(2) == 0),
            Some("integer" | "number") => json!(self.below(16)),
            _ => self.plausible(name).unwrap_or_else(|| self.hostile()),
        }
    }

    fn object(&mut self, schema: &Value) -> Value {
        let mut object = Map::new();
        for (name, field) in schema["properties"].as_object().into_iter().flatten() {
            let required = schema["required"].as_array().is_some_and(|names| names.contains(&json!(name)));
            if required || self.below(4) == 0 {
                object.insert(name.clone(), self.value(name, field));
            }
        }
        object.into()
    }

    /// The file leaves a job's fields open.
    fn job(&mut self) -> Value {
        let text = json!({"type": "string"});
        let number = json!({"type": "integer"});
        let fields = json!({"name": text, "algorithm": text, "sources": text, "where": text, "k": number});
        self.object(&json!({"properties": fields, "required": ["name", "algorithm"]}))
    }

    fn request(&mut self, route: &str, operation: &'a Value) -> (String, String) {
        let mut path = format!("{route}?");
        for parameter in operation["parameters"].as_array().into_iter().flatten() {
            if parameter["in"] == "header" {
                continue;
            }
            let name = parameter["name"].as_str().unwrap_or_default();
            let value = self.value(name, &parameter["schema"]);
            let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
            let escaped: String = text.bytes().map(|byte| format!("%{byte:02X}")).collect();
            match parameter["in"].as_str() {
                Some("path") => path = path.replace(&format!("{{{name}}}"), &escaped),
                // A wait would only slow the test down.
                _ if name == "wait" && text.parse::<u32>().is_ok() => {}
                _ => path += &format!("{name}={escaped}&"),
            }
        }
        let schema = operation.pointer("/requestBody/content/application~1json/schema");
        let mut body = schema.map(|schema| self.value("", schema).to_string()).unwrap_or_default();
        if self.below(20) == 0 {
            body.truncate(body.floor_char_boundary(self.below(body.len() + 1)));
        }
        (path, body)
    }
}

#[test]
fn whatever_is_sent_the_answer_is_documented_and_the_cluster_works_on() -> Result<()> {
    let setting = |name, default| std::env::var(name).map_or(Ok(default), |text| text.parse());
    let seed = setting("FUZZ_SEED", 1)?;
    let rounds = setting("FUZZ_ROUNDS", 150)?;
    let site = Site::start("--memory 512MiB")?;
    let openapi = site.openapi()?;
    let mut fuzzer = Fuzzer { openapi: &openapi, site: &site, state: seed, jobs: Vec::new() };
    let kinds = openapi["components"]["schemas"]["ErrorKind"]["enum"].as_array().context("no kinds")?;
    let good_job = || site.cluster.command("submit g --wait").arg(site.path("jobs.jsonl")).succeed();
    let before = site.cluster.status()?;

    let mut accepted = BTreeMap::<_, u32>::new();
    for round in 0..rounds {
        if round % 10 == 0 {
            // Removals outpace the fuzzer's few good jobs, so it is given some.
            (0..5).try_for_each(|_| good_job().map(drop))?;
            fuzzer.jobs = site.cluster.jobs()?.iter().rev().take(20).map(|job| job.id).collect();
        }
        for (method, route, operation) in routes(&openapi) {
            let (path, body) = fuzzer.request(route, operation);
            let token = [&site.operator, &site.ann][fuzzer.below(2)];
            let what = || format!("seed {seed}: {method} {path:.200} {body:.2000}");
            let answer = site.send(Some(token), &method, &path, &body).with_context(what)?;
            match answer.status {
                200 => *accepted.entry(format!("{method} {route}")).or_default() += 1,
                // A request's head may have 16 KiB, and a longer one is refused before any route sees it.
                431 if path.len() > 16_000 => {}
                400..500 if kinds.contains(&answer.json().with_context(what)?["kind"]) => {}
                _ => anyhow::bail!("{}: {answer:?}", what()),
            }
        }
    }
    for route in ["POST /v1/graphs", "POST /v1/batches", "POST /v1/estimate", "GET /v1/jobs/{id}/result"] {
        ensure!(accepted.contains_key(route), "no request got past the door of {route}: {accepted:?}");
    }

    good_job()?;
    ensure!(before.processes().all(|process| process.is_alive()), "seed {seed}: a process died");
    Ok(())
}
