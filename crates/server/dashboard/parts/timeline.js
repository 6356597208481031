// One batch as a timeline: how busy the cluster was, and under that a row of passes for each group of nodes.

import { count, plural, sum, time } from "../format.js";
import { card, h, legend, note, pending } from "../view.js";

const TONES = ["pagerank", "betweenness", "bfs", "cc", "kcore", "cycles", "temporal_reach", "aggregate", "leiden", "layout"];
const MOST_NAMED_ROWS = 20;
/** In pixels: what the rows share, and the tallest and the thinnest that one track of passes is drawn. */
const [ROOM, TALLEST, THINNEST] = [320, 20, 2];
/** Passes that run at once lie on tracks of their own, up to so many. */
const MOST_TRACKS = 8;
/** The tail is the end of a batch in which the cluster stays under this share of its busiest. */
const TAIL = 1 / 3;

const extent = (share) => `${(100 * share).toFixed(2)}%`;
const toneOf = (span) => (TONES.includes(span.work) ? span.work : "other");

/** `scale` is the seconds that its width stands for, if that is to be more than the batch took. */
export function timeline(session, batch, scale = 0) {
  const { value: report, error } = session.answer(`report ${batch.id}`, session.versionOf(batch), () => session.api.get(`batches/${batch.id}/report`));
  const frame = (...content) => card(`timeline-${batch.id}`, h("a", { href: `#batch=${batch.id}` }, `Batch ${batch.id}`), ...content);
  if (!report?.timeline.groups.length) {
    const why = error?.kind === "forbidden" ? "It has other users' jobs too, so only the operator sees its timeline." : error?.message;
    return frame(null, report || error ? note(why ?? "There is no timeline yet.") : pending("Fetching its timeline"));
  }
  const { busy, groups } = report.timeline;
  const spans = groups.flatMap((group) => group.spans);
  const seconds = Math.max(report.seconds, 1e-3);
  const tail = tailOf(busy);
  const facts = [
    `${count(Math.max(report.done - batch.unreadable, 0))} of ${plural(report.jobs, "job")} in ${time(seconds)}`,
    report.busy !== null && `${count(100 * report.busy)}% busy`,
    tail > 0 && `a tail of ${time(tail * seconds)}`,
  ];
  const tones = [...TONES, "other"].filter((tone) => spans.some((span) => toneOf(span) === tone));
  if (spans.some((span) => span.state === "stopped")) tones.push("stopped");
  const rows = groups.map((group) => ({ ...group, tracks: intoTracks(group.spans) }));
  const track = Math.max(THINNEST, Math.min(TALLEST, Math.floor(ROOM / sum(rows, (row) => row.tracks.length))));
  const isNamed = rows.length <= MOST_NAMED_ROWS;
  return frame(
    [h("span.quiet", {}, facts.filter(Boolean).join(", ")), legend(tones.map((tone) => [tone, 0, tone]))],
    h(`.chart${isNamed ? "" : ".unnamed"}`, { style: { "--track": `${track}px`, "--scale": seconds / Math.max(seconds, scale) } },
      line("busy", h(".busy", {}, busy.map((share, part) => column(share, (part * seconds) / busy.length)))),
      rows.map((row, i) => line(isNamed ? nameOf(row) : i === 0 && plural(rows.length, "row"), ...tracks(row, seconds))),
      line("", h(".axis", {}, ticks(seconds, Math.max(seconds, scale)))),
      tail > 0 && h(".tail", { style: { "--share": tail } }, "tail")));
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

/** Marks at round times, up to ten on the whole `scale`. */
function ticks(seconds, scale) {
  const [unit, name] = scale < 240 ? [1, "s"] : scale < 14400 ? [60, "min"] : [3600, "h"];
  const power = 10 ** Math.floor(Math.log10(scale / unit / 10));
  const step = [1, 2, 5, 10].map((factor) => factor * power).find((step) => scale / unit / step <= 10) ?? 10 * power;
  const tick = (_, i) => h("small", { style: { left: extent((i * step * unit) / seconds) } }, `${Number((i * step).toPrecision(3))} ${name}`);
  return Array.from({ length: Math.ceil((0.97 * seconds) / unit / step) }, tick);
}
