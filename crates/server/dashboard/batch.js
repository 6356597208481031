// One batch as a timeline: how busy the cluster was, and under that a row of passes for each group of nodes.

import { count, h, legend, plural, sum, time } from "./view.js";

const TONES = ["pagerank", "betweenness", "bfs", "cc", "kcore", "layout"];
const MOST_NAMED_ROWS = 20;
/** In pixels: what the rows share, and the tallest and the thinnest that one track of passes is drawn. */
const [ROOM, TALLEST, THINNEST] = [320, 20, 2];
/** Passes that run at once lie on tracks of their own, up to so many. */
const MOST_TRACKS = 8;
/** The tail is the end of a batch in which the cluster stays under this share of its busiest. */
const TAIL = 1 / 3;

const extent = (share) => `${(100 * share).toFixed(2)}%`;
const toneOf = (span) => (TONES.includes(span.work) ? span.work : "other");

/** The batch to show until a job is chosen: the one with the most jobs running, or else the most jobs, and of those the latest. */
export function currentBatch(jobs) {
  const running = jobs.filter((job) => job.state === "running");
  const batches = [...Map.groupBy(running.length > 0 ? running : jobs, (job) => job.batch)];
  return batches.sort(([, a], [, b]) => a.length - b.length).at(-1)?.[0];
}

export function timeline({ report, error }) {
  const title = h("h2", {}, report ? `Batch ${report.id}` : "Batch");
  if (!report?.timeline.groups.length) {
    const why = error?.kind === "forbidden" ? "It has other users' jobs too, so only the operator sees its timeline." : error?.message;
    return [h(".heading", {}, title), h("p.quiet", {}, why ?? "There is no timeline yet.")];
  }
  const { busy, groups } = report.timeline;
  const spans = groups.flatMap((group) => group.spans);
  const seconds = Math.max(report.seconds, 1e-3);
  const tail = tailOf(busy);
  const facts = [
    `${count(report.done)} of ${plural(report.jobs, "job")} in ${time(seconds)}`,
    report.busy !== null && `${count(100 * report.busy)}% busy`,
    tail > 0 && `a tail of ${time(tail * seconds)}`,
  ];
  const tones = [...TONES, "other"].filter((tone) => spans.some((span) => toneOf(span) === tone));
  if (spans.some((span) => span.state === "stopped")) tones.push("stopped");
  const rows = groups.map((group) => ({ ...group, tracks: intoTracks(group.spans) }));
  const track = Math.max(THINNEST, Math.min(TALLEST, Math.floor(ROOM / sum(rows, (row) => row.tracks.length))));
  const isNamed = rows.length <= MOST_NAMED_ROWS;
  return [
    h(".heading", {}, title, h("span.quiet", {}, facts.filter(Boolean).join(", ")), legend(tones.map((tone) => [tone, 0, tone]))),
    h(`.chart${isNamed ? "" : ".unnamed"}`, { style: { "--track": `${track}px` } },
      line("busy", h(".busy", {}, busy.map((share, part) => column(share, (part * seconds) / busy.length)))),
      rows.map((row, i) => line(isNamed ? nameOf(row) : i === 0 && plural(rows.length, "row"), ...tracks(row, seconds))),
      line("", h(".axis", {}, ticks(seconds))),
      tail > 0 && h(".tail", { style: { "--share": tail } }, "tail")),
  ];
}

const line = (label, ...content) => h(".line", {}, h("small", {}, label), h("div", {}, ...content));

const nameOf = ({ first_node, nodes }) => (first_node ? first_node + (nodes > 1 ? ` +${count(nodes - 1)}` : "") : "other groups");

function column(share, start) {
  const title = share === null ? "not known" : `${count(100 * share)}% busy at ${time(start)}`;
  return h("div", { title, style: { height: extent(Math.min(share ?? 0, 1)) } });
}

/** The share of the time that the tail takes. One of under a tenth is not worth pointing out. */
function tailOf(busy) {
  const busiest = Math.max(...busy);
  const share = 1 - (busy.findLastIndex((part) => part === null || part >= TAIL * busiest) + 1) / busy.length;
  return share >= 0.1 ? share : 0;
}

function intoTracks(spans) {
  const tracks = [];
  for (const span of spans) {
    const free = tracks.findIndex((track) => track.at(-1).end <= span.start);
    (tracks[free >= 0 ? free : Math.min(tracks.length, MOST_TRACKS - 1)] ??= []).push(span);
  }
  return tracks;
}

function tracks(row, seconds) {
  const bar = (span) => {
    const title = [
      `${span.work} on ${nameOf(row)}: ${span.state}`,
      `${time(span.end - span.start)}, from ${time(span.start)}`,
      span.attempts > 1 && plural(span.attempts, "attempt"),
      span.jobs > 0 && plural(span.jobs, "job"),
      span.supersteps > 0 && plural(span.supersteps, "superstep"),
    ];
    const style = { left: extent(span.start / seconds), width: extent((span.end - span.start) / seconds) };
    return h(`.span.${toneOf(span)}`, { title: title.filter(Boolean).join("\n"), "data-outcome": span.state, style });
  };
  return row.tracks.map((track) => h(".track", {}, track.map(bar)));
}

/** Up to ten marks, at round times. */
function ticks(seconds) {
  const [unit, name] = seconds < 240 ? [1, "s"] : seconds < 14400 ? [60, "min"] : [3600, "h"];
  const power = 10 ** Math.floor(Math.log10(seconds / unit / 10));
  const step = [1, 2, 5, 10].map((factor) => factor * power).find((step) => seconds / unit / step <= 10) ?? 10 * power;
  const tick = (_, i) => h("small", { style: { left: extent((i * step * unit) / seconds) } }, `${Number((i * step).toPrecision(3))} ${name}`);
  return Array.from({ length: Math.ceil((0.97 * seconds) / unit / step) }, tick);
}
