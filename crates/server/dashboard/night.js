// The figures at the top, and the queue.

import { bar, clock, count, dot, h, plural, size, sum, time } from "./view.js";

const STATES = ["running", "queued", "failed", "done", "cancelled"];
const NIGHT = 12 * 3600e3;
const MOST_ROWS = 500;

export const isOpen = (job) => job.state === "queued" || job.state === "running";

/** The jobs that have yet to end, and those submitted within a night of the newest. */
export function tonight(jobs) {
  return jobs.filter((job) => isOpen(job) || job.submitted_at > jobs.at(-1).submitted_at - NIGHT);
}

/** Jobs an hour since the oldest open job (or else the newest batch) arrived. */
function pace(jobs, now) {
  const open = jobs.filter(isOpen);
  const since = (open[0] ?? jobs.at(-1))?.submitted_at;
  const done = jobs.filter((job) => job.state === "done" && job.ended_at >= since);
  if (done.length === 0) return {};
  const until = open.length > 0 ? now : done.reduce((last, job) => Math.max(last, job.ended_at), 0);
  const each = Math.max(until - since, 1) / done.length;
  return { hourly: 3600e3 / each, until };
}

const card = (title, figure, unit, ...below) =>
  h(".card", {}, h("h3", {}, title), h(".figure", {}, figure, h("small", {}, ` ${unit}`)), ...below);

const note = (text) => h("p.quiet", {}, text);

export function figures(jobs, { nodes, under_replicated, expected_finish }, now) {
  const inState = (state) => jobs.filter((job) => job.state === state).length;
  const states = ["done", "running", "failed", "queued"].map((s) => [s, inState(s), `${count(inState(s))} ${s}`]);
  const { hourly, until } = pace(jobs, now);
  const busy = jobs.some(isOpen);
  const finish = busy ? expected_finish : until;
  const left = finish ? `in about ${time(Math.max(finish - now, 0) / 1000)}` : "known once a job can start";
  const up = nodes.filter((node) => node.state === "up");
  const limits = up.every((node) => node.memory_limit) && sum(up, (node) => node.memory_limit);
  const fullest = Math.max(...up.map((node) => node.memory / node.memory_limit));
  return [
    card("Tonight", count(inState("done")), `of ${plural(jobs.length, "job")} done`, ...bar(states)),
    card(busy ? "Expected finish" : "Finished", finish ? clock(finish) : "–", "",
      note(busy ? left : "the queue is empty")),
    card("Pace", hourly ? count(hourly) : "–", "jobs/h",
      note(`for ${plural(new Set(jobs.map((job) => job.user)).size, "user")}`)),
    card("Nodes", count(up.length), `of ${count(nodes.length)} up`,
      note(under_replicated ? `${plural(under_replicated, "part")} short of a copy` : "no copy is missing")),
    card("Memory", size(sum(up, (node) => node.memory)), limits ? `of ${size(limits)}` : "",
      note(limits ? `fullest node at ${count(100 * fullest)}%` : "no limit is set")),
  ];
}

export function filters(chosen) {
  const button = (state) => h("button", { "data-state": state, "aria-pressed": state === chosen }, state);
  return ["all", ...STATES].map(button);
}

export function rows(jobs, { state, search, selected }, now) {
  const matches = (job) => `${job.name} ${job.user ?? ""} ${job.algorithm}`.toLowerCase().includes(search);
  const shown = jobs.filter((job) => (state === "all" || job.state === state) && matches(job));
  shown.sort((a, b) => STATES.indexOf(a.state) - STATES.indexOf(b.state) || a.id - b.id);
  const row = (job) =>
    h("tr", { "data-job": job.id, "aria-selected": job.id === selected, tabindex: 0 },
      h("td", {}, job.name, h("span.quiet", {}, ` #${job.id}`)),
      h("td.quiet", {}, job.user),
      h("td", {}, job.algorithm),
      h("td", {}, dot(job.state, job.state), job.resumed_from.length > 0 && h("span.quiet", {}, ", resumed")),
      h("td.number", {}, job.started_at && count(job.superstep)),
      h("td.number", {}, job.started_at && time(Math.max((job.ended_at ?? now) - job.started_at, 0) / 1000)),
      h("td.number", {}, isOpen(job) && h("button", { "data-cancel": job.id }, "Cancel")));
  const remark = (text) => h("tr", {}, h("td.quiet", { colspan: 7 }, text));
  return [
    ...shown.slice(0, MOST_ROWS).map(row),
    shown.length === 0 && remark(jobs.length ? "No job matches." : "No jobs yet. Queue some with phantom submit."),
    shown.length > MOST_ROWS && remark(`${count(shown.length - MOST_ROWS)} more; search to find them.`),
  ];
}
