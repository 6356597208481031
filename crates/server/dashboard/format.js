// Numbers, times and the values of rows, as text.

export const sum = (items, amount) => items.reduce((total, item) => total + amount(item), 0);

export const count = (number) => Math.round(number).toLocaleString("en");

export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export const percent = (share) => `${count(100 * share)}%`;

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${Number((bytes / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function time(seconds) {
  if (seconds < 1) return `${Number((seconds * 1000).toPrecision(2))} ms`;
  if (seconds < 120) return `${seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export const clock = (milliseconds) => new Date(milliseconds).toLocaleTimeString("en-GB");

export const date = (milliseconds) => new Date(milliseconds).toLocaleDateString("en-GB", { dateStyle: "medium" });

export const moment = (milliseconds) => `${date(milliseconds)}, ${clock(milliseconds)}`;

/** The start and the end of a text that is too long. */
export const shortened = (text, most) => (text.length > most ? `${text.slice(0, most - 5)}…${text.slice(-4)}`.toWellFormed() : text);

/** Each text as `shortened` gives it, unless two would then look alike. Those show the part around the first place where they differ. */
export function distinguished(texts, most) {
  const alike = Map.groupBy(texts, (text) => shortened(text, most));
  return texts.map((text) => {
    const twins = alike.get(shortened(text, most)).filter((other) => other !== text);
    if (twins.length === 0) return shortened(text, most);
    const first = Math.min(...twins.map((twin) => [...Array(text.length).keys(), text.length].find((at) => twin[at] !== text[at])));
    const start = Math.max(first - Math.floor(most / 3), 0);
    const end = start + most - 2;
    return `${start > 0 ? "…" : ""}${text.slice(start, end)}${end < text.length ? "…" : ""}`.toWellFormed();
  });
}

/** A field of a job or of a load. */
export function setting(value) {
  if (Array.isArray(value)) return value.map(setting).join(value.some((item) => item instanceof Object) ? "\n\n" : ", ");
  return value instanceof Object ? Object.entries(value).filter(([, item]) => item !== null).map(([name, item]) => `${name}: ${setting(item)}`).join("\n") : String(value);
}

/** In UTC, as expressions write it. A time that no `Date` can hold is null. */
function utc(micros) {
  const fraction = ((micros % 1_000_000n) + 1_000_000n) % 1_000_000n;
  const seconds = new Date(Number((micros - fraction) / 1000n)).toJSON()?.slice(0, -5).replace("T", " ");
  return seconds && seconds + (fraction ? `.${`${fraction}`.padStart(6, "0")}` : "");
}

/** A value of a row with every digit, given its column's kind. */
export function exact(value, kind) {
  if (kind === "timestamp") return utc(BigInt(value)) ?? `${value}`;
  if (kind === "date") return utc(BigInt(value) * 86_400_000_000n)?.split(" ")[0] ?? `${value}`;
  return `${value}`;
}

/** The same for reading. Floats and times are rounded, but no integer is, since it may be an id. */
export function readable(value, kind) {
  if (value === null) return "–";
  if (kind === "timestamp") return exact(value, kind).split(".")[0];
  if (kind !== "float" || typeof value !== "number" || value === 0) return exact(value, kind);
  if (Math.abs(value) < 1e-4) return value.toExponential(3);
  return value.toLocaleString("en", Math.abs(value) < 1 ? { minimumSignificantDigits: 4, maximumSignificantDigits: 4 } : { minimumFractionDigits: 2, maximumFractionDigits: 2 });
}
