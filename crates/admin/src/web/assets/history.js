// Recoveries as timelines, and the list of events.

import { ago, bytes, count, html, key, micros, nothing, plural, show } from "./dom.js";

/** Each phase lasts until the moment that the report has under its name. */
const PHASES = [
  { until: "answering", tone: "bad", during: "keys wait", reached: "Any key answers" },
  { until: "replayed", tone: "busy", during: "answered on demand", reached: "All in memory" },
  { until: "copied", tone: "ok", during: "making three copies", reached: "Copied" },
];

/** The axis is logarithmic, since the first phase takes milliseconds and the last may take minutes. */
const TICKS_MS = [10, 100, 1000, 10_000];
const POWERS = 5;
const place = (ms) => Math.min(100, (100 * Math.log10(Math.max(1, ms))) / POWERS);

const millis = (time) => time && time.secs * 1e3 + time.nanos / 1e6;

export function drawRecoveries({ history: { recoveries } }, now) {
  if (!recoveries.length) return show("recoveries", nothing("No node has died yet."));
  const ticks = TICKS_MS.map((ms) => html("span", { style: `left: ${place(ms)}%` }, micros(ms * 1e3)));
  show("recoveries",
    html("div.recovery.heading", html("span"), html("div.axis", ticks), PHASES.map((it) => html("span", it.reached))),
    html("div.scrolls", [...recoveries].reverse().map((it) => timeline(it, now))),
    html("p.legend", PHASES.map((it) => key(it.tone, it.during))));
}

function timeline(recovery, now) {
  const ends = PHASES.map((phase) => millis(recovery[phase.until]));
  // A phase whose end went unseen had ended by the time that a later one did.
  const known = ends.map((_, index) => ends.slice(index).find((end) => end != null));
  const running = known.indexOf(undefined);
  const age = now - recovery.declared_wall_ms;
  const bars = PHASES.slice(0, running < 0 ? undefined : running + 1).map(({ tone }, index) => {
    const [from, to] = [place(known[index - 1] ?? 0), place(known[index] ?? age)];
    return html(`i.${tone}${index === running ? ".running" : ""}`, { style: `left: ${from}%; width: ${Math.max(0, to - from)}%` });
  });
  const cell = ({ until }, index) => {
    const isPutOff = until === "copied" && recovery.postponed && age < millis(recovery.postponed);
    const text = index !== running ? micros(ends[index] && ends[index] * 1e3) : isPutOff ? "put off" : `${micros(age * 1e3)}…`;
    const title = isPutOff && index === running ? "Copying waits a little, in case the node returns." : "";
    return html(`b.${index === running ? "unfinished" : until}`, { title }, text);
  };
  const title = `Log ${recovery.log}: ${plural(recovery.segments, "segment")}, from ${plural(recovery.backups_read, "backup")}` +
    ` to ${plural(recovery.recovery_masters, "new owner")}`;
  return html("div.recovery", { "data-node": recovery.node, "data-ended": running < 0 },
    html("span", html("b", recovery.node), html("small", ago(recovery.declared_wall_ms, now), ` · ${bytes(recovery.log_bytes)}`)),
    html("div.track", { title }, bars),
    PHASES.map(cell));
}

export function drawEvents({ history: { events } }, now) {
  const row = ({ wall_ms, what, is_trouble, subjects, count: all }) => {
    const more = all > subjects.length ? ` and ${count(all - subjects.length)} more` : "";
    return html("li", html(`i.dot.${is_trouble ? "bad" : "gone"}`),
      html("span", what, " ", html("small", subjects.join(", ") + more)), ago(wall_ms, now));
  };
  show("events", [...events].reverse().map(row));
}
