// The figures at the top, and the queue.

import { bar, clock, count, date, dot, h, moment, percent, plural, size, sum, time } from "./view.js";

const STATES = ["running", "queued", "failed", "unreadable", "done", "cancelled"];
const DAY = 24 * 3600e3;
const MOST_ROWS = 500;

const isOpen = (job) => job.state === "queued" || job.state === "running";

/** The API calls a job done even if its result cannot be read, and then gives it an error. */
export const stateOf = (job) => (job.state === "done" && job.error ? "unreadable" : job.state);

export const inState = (jobs, state) => jobs.filter((job) => stateOf(job) === state);

/** Why a queued job waits, or what went wrong with another. */
export const reasonOf = (job) => job.error ?? job.waiting;

export const runTime = (job, now) => time(Math.max((job.ended_at ?? now) - job.started_at, 0) / 1000);

/** The jobs that have yet to end, and those that ended in or after the day before the newest was submitted. */
export function recent(jobs) {
  return jobs.filter((job) => isOpen(job) || job.ended_at > jobs.at(-1).submitted_at - DAY);
}

/** Jobs an hour since the oldest open job (or else the newest batch) arrived. */
function pace(jobs, now) {
  const open = jobs.filter(isOpen);
  const since = (open[0] ?? jobs.at(-1))?.submitted_at;
  const done = jobs.filter((job) => job.state === "done" && job.ended_at >= since);
  if (done.length === 0) return null;
  const until = open.length > 0 ? now : done.reduce((last, job) => Math.max(last, job.ended_at), 0);
  const each = Math.max(until - since, 1) / done.length;
  return 3600e3 / each;
}

const card = (title, figure, unit, ...below) =>
  h(".card", {}, h("h3", {}, title), h(".figure", {}, figure, " ", h("small", {}, unit)), ...below);

const note = (text) => h("p.quiet", {}, text);

/** When the work will end or did, or why nobody can say. */
function outlook(jobs, { at, status, loads }, isLive) {
  const open = jobs.filter(isOpen);
  const blocked = open.filter((job) => job.error);
  const isRunning = open.some((job) => job.state === "running");
  const cardAt = (title, when, ...below) => card(title, clock(when), date(when), ...below);
  if (loads.length > 0 && !isRunning) {
    return card("Loading", percent(loads[0].progress), loads.length > 1 ? `and ${count(loads.length - 1)} more` : "", note(loads[0].name));
  }
  if (jobs.length === 0) return card("Idle", "–", "", note("the queue is empty"));
  if (open.length === 0) return cardAt("Finished", jobs.reduce((last, job) => Math.max(last, job.ended_at), 0), note("the queue is empty"));
  const obstacle = blocked.length > 0 && note(`${plural(blocked.length, "job")} cannot start yet`);
  const load = loads.length > 0 && note(`${plural(loads.length, "load")} not counted`);
  if (!isLive || !status.expected_finish || (obstacle && !isRunning)) return card("Expected finish", "–", "", obstacle || note("not known"));
  const left = note(`in about ${time(Math.max(status.expected_finish - at, 0) / 1000)}`);
  return cardAt("Expected finish", status.expected_finish, left, obstacle, load);
}

function tally(jobs, all, period) {
  const part = (state, { length } = inState(jobs, state)) => [state, length, `${count(length)} ${state}`];
  const rare = ["unreadable", "cancelled"].map((state) => part(state)).filter(([, amount]) => amount > 0);
  const parts = [...["done", "running", "failed", "queued"].map((state) => part(state)), ...rare];
  const earlier = all.length - recent(all).length;
  const [other, label] = period === "all" ? ["day", "Hide"] : ["all", "Show"];
  const toggle = earlier > 0 && h("button.link", { "data-period": other }, `${label} ${plural(earlier, "earlier job")}`);
  const title = jobs.length > 0 ? `Since ${moment(jobs[0].submitted_at)}` : "Jobs";
  return card(title, count(inState(jobs, "done").length), `of ${plural(jobs.length, "job")} done`, ...bar(parts), toggle);
}

export function figures(jobs, known, period, isLive) {
  const { nodes, under_replicated } = known.status;
  const hourly = pace(jobs, known.at);
  const up = nodes.filter((node) => node.state === "up");
  const limits = up.every((node) => node.memory_limit) && sum(up, (node) => node.memory_limit);
  const fullest = Math.max(...up.map((node) => node.memory / node.memory_limit));
  return [
    tally(jobs, known.all, period),
    outlook(jobs, known, isLive),
    card("Pace", hourly ? count(hourly) : "–", "jobs/h",
      note(`for ${plural(new Set(jobs.map((job) => job.user)).size, "user")}`)),
    card("Nodes", count(up.length), `of ${count(nodes.length)} up`,
      note(under_replicated ? `${plural(under_replicated, "part")} without two separate copies` : "no copy is missing")),
    card("Memory", size(sum(up, (node) => node.memory)), limits ? `of ${size(limits)}` : "",
      note(limits ? `fullest node at ${percent(fullest)}` : up.length > 0 && "no limit is set")),
  ];
}

export function filters(chosen, jobs) {
  const button = (state) => h("button", { "data-state": state, "aria-pressed": state === chosen }, state);
  const isOffered = (state) => state !== "unreadable" || state === chosen || inState(jobs, state).length > 0;
  return ["all", ...STATES.filter(isOffered)].map(button);
}

export function rows(jobs, { state, search }, selected, now) {
  const matches = (job) => search.replace(/^#/, "") === `${job.id}` || `${job.name} ${job.user ?? ""} ${job.algorithm}`.toLowerCase().includes(search);
  const shown = (state === "all" ? jobs : inState(jobs, state)).filter(matches);
  shown.sort((a, b) => STATES.indexOf(stateOf(a)) - STATES.indexOf(stateOf(b)) || a.id - b.id);
  const progress = (job) => {
    const steps = [runTime(job, now), job.state === "running" && `superstep ${count(job.superstep)}`, job.resumed_from.length > 0 && "resumed"];
    const text = reasonOf(job) ?? (job.started_at ? steps.filter(Boolean).join(", ") : "");
    return h("td.quiet", { title: text, colspan: isOpen(job) ? 1 : 2 }, text);
  };
  const row = (job) =>
    h("tr", { "data-job": job.id, "aria-selected": job.id === selected, tabindex: 0 },
      h("td", { title: job.name }, h("span.quiet", {}, `#${job.id} `), job.name),
      h("td.quiet", {}, job.user),
      h("td", {}, job.algorithm),
      h("td", {}, dot(stateOf(job), stateOf(job))),
      progress(job),
      isOpen(job) && h("td.number", {}, h("button", { "data-cancel": job.id }, "Cancel")));
  const remark = (text) => h("tr", {}, h("td.quiet", { colspan: 6 }, text));
  return [
    ...shown.slice(0, MOST_ROWS).map(row),
    shown.length === 0 && remark(jobs.length ? "No job matches." : "No jobs yet. Queue some with phantom submit."),
    shown.length > MOST_ROWS && remark(`${count(shown.length - MOST_ROWS)} more; search to find them.`),
  ];
}
