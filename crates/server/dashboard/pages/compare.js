// Two batches side by side. Jobs are paired by name, and those that changed most come first.

import { isOpen, secondsOf, snapshotOf } from "../batches.js";
import { count, moment, setting, time } from "../format.js";
import { longTable, runSeconds, searchBox, searched, stateOf } from "../parts/jobs.js";
import { timeline } from "../parts/timeline.js";
import { card, choices, dot, empty, failure, figure, h, note, pending } from "../view.js";

export function comparePage(session) {
  const { at, batches, graphs } = session.known;
  const pair = session.visit.subject.split("-").map((wanted) => batches.find(({ id }) => `${id}` === wanted));
  if (pair.length !== 2 || pair.includes(undefined)) {
    return [empty("One of these batches has been removed, or has no job of yours.", h("a", { href: "#nights" }, "Choose two others"))];
  }
  const contrast = (title, measure, show) => {
    const [before, after] = pair.map(measure);
    return figure(title, after == null ? "–" : show(after), change(before, after), note(before == null ? "not known before" : `was ${show(before)}`));
  };
  const link = (batch) => h("a", { href: `#batch=${batch.id}`, title: `Batch ${batch.id}, ${moment(batch.submitted_at)}` }, batch.graph);
  const scale = Math.max(...pair.map((batch) => secondsOf(batch, at)));
  return [
    h(".title", {}, h("h1", {}, link(pair[0]), " → ", link(pair[1])), h("span.quiet", {}, `batches ${pair[0].id} and ${pair[1].id}`)),
    h(".figures", {},
      contrast("Jobs done", (batch) => batch.done, count),
      contrast(pair.some(isOpen) ? "Took, so far" : "Took", (batch) => secondsOf(batch, at), time),
      contrast("Rows loaded", (batch) => snapshotOf(batch, graphs)?.rows, count),
      contrast("Load", (batch) => snapshotOf(batch, graphs)?.load_seconds, time)),
    jobByJob(session, pair),
    pair.map((batch) => timeline(session, batch, scale)),
  ];
}

function change(before, after) {
  if (before == null || after == null || before === after) return "";
  if (before === 0) return "from none";
  const share = (100 * Math.abs(after - before)) / before;
  return `${after > before ? "+" : "−"}${share < 1 ? Number(share.toPrecision(1)) : count(share)}%`;
}

function jobByJob(session, pair) {
  const { order = "rows" } = session.visit;
  const search = searched(session);
  // A question never changes, so only the brief lists are fetched again while a batch runs.
  const whole = pair.map(({ id, first_job, last_job }) =>
    session.answer(`questions ${id}`, 0, () => session.api.get(`jobs?after=${first_job - 1}&until=${last_job}`)));
  const brief = pair.map((batch) => session.jobsOf(`jobs ${batch.id}`, [batch]));
  const controls = [
    choices("Order", [["rows", "by change in rows"], ["time", "by change in time"], ["name", "by name"]], order, (order) => session.choose({ order })),
    searchBox(session, "Search by name"),
  ];
  const missing = [...whole, ...brief].find(({ value }) => !value);
  if (missing) return card("changes", "Job by job", controls, missing.error ? failure(missing.error) : pending("Fetching the jobs"));

  const specs = new Map(whole.flatMap(({ value }) => value).map((job) => [job.id, job.spec]));
  const [earlier, later] = brief.map(({ value }) => new Map(value.map((job) => [job.name, { ...job, spec: specs.get(job.id) ?? {} }])));
  const names = [...new Set([...later.keys(), ...earlier.keys()])].filter((name) => name.toLowerCase().includes(search));
  const entries = names.sort().map((name) => differences(name, earlier.get(name), later.get(name)));
  if (order !== "name") entries.sort((a, b) => b.hasOtherState - a.hasOtherState || b.weights[order] - a.weights[order]);
  const columns = ["Job", "Outcome", ["Rows before", "number wide"], ["Rows", "number"], ["Change", "number"], ["Ran before", "number wide"], ["Ran", "number wide"]];
  return card("changes", "Job by job", controls, entries.length > 0 ? longTable(session, "Jobs", columns, entries, row) : empty("No job matches"));
}

function differences(name, before, after) {
  const jobs = [before, after];
  const states = jobs.map((job) => (job ? stateOf(job) : "absent"));
  const rows = jobs.map((job) => job?.rows);
  const seconds = jobs.map((job) => (job?.started_at && job.state === "done" ? runSeconds(job) : null));
  const fields = before && after ? Object.keys({ ...before.spec, ...after.spec }) : [];
  const changed = fields.filter((field) => JSON.stringify(before.spec[field]) !== JSON.stringify(after.spec[field]));
  const weights = { rows: Math.abs(Math.log(((rows[1] ?? 0) + 1) / ((rows[0] ?? 0) + 1))), time: Math.abs(seconds[1] - seconds[0]) };
  return { name, jobs, states, rows, seconds, changed, weights, hasOtherState: states[0] !== states[1] };
}

function row({ name, jobs, states, rows, seconds, changed, hasOtherState }) {
  const rowsOf = (side) => (rows[side] == null ? "–" : h("a", { href: `#job=${jobs[side].id}` }, count(rows[side])));
  const title = changed.map((field) => `${field}: ${jobs.map((job) => setting(job.spec[field] ?? "none").slice(0, 200)).join(" → ")}`).join("\n");
  return h("tr", { "data-key": name },
    h("td", {}, h("a", { href: `#job=${(jobs[1] ?? jobs[0]).id}` }, name), changed.length > 0 && h("span.chip.wide", { title }, `other ${changed.join(", ")}`)),
    h("td", {}, hasOtherState && h("span.quiet", {}, `${states[0]} → `), dot(states[1], states[1])),
    h("td.number.quiet.wide", {}, rowsOf(0)),
    h("td.number", {}, rowsOf(1)),
    h("td.number", {}, change(...rows)),
    seconds.map((amount, side) => h(`td.number.wide${side ? "" : ".quiet"}`, {}, amount === null ? "–" : time(amount))));
}
