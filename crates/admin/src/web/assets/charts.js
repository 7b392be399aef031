// The last minutes' traffic and latency, with the recoveries marked.

import { byId, clock, html, key, micros, rate, show, svg } from "./dom.js";

const HEIGHT = 112;
const [TOP, BOTTOM] = [14, HEIGHT - 16];
const SPAN_MIN_MS = 60_000;
/** A line is broken where samples are further apart than this. */
const GAP_MS = 12_000;

const latency = (title, field) => ({
  title,
  format: micros,
  // One stall would flatten all else on a linear axis.
  isLogarithmic: true,
  lines: [
    { label: "p99", tone: "accent", value: (sample) => sample[field][1] },
    { label: "median", tone: "calm", value: (sample) => sample[field][0] },
  ],
});

const CHARTS = [
  { title: "Requests a second", format: rate, lines: [{ tone: "calm", value: (it) => it.requests_per_second }] },
  latency("Read latency", "reads_us"),
  latency("Write latency", "writes_us"),
];

let view;
/** How far across a chart the pointer is, from 0 to 1. All charts show that moment. */
let pointer = null;

export function drawCharts(latest) {
  view = latest;
  const sections = () => CHARTS.map((it) => chart(it, byId("charts").querySelector("svg")?.clientWidth || 300));
  // The first drawing only finds out how wide a chart is.
  if (!byId("charts").firstChild) show("charts", sections());
  show("charts", sections());
}

function chart({ title, format, lines, isLogarithmic }, width) {
  const { samples, wall_ms: end } = view;
  const span = Math.min(view.chart_ms, Math.max(SPAN_MIN_MS, end - (samples[0]?.wall_ms ?? end)));
  const axis = (isLogarithmic ? logarithmic : linear)(lines.flatMap((line) => samples.map(line.value)).filter(Boolean));
  const x = (ms) => Math.round(width * (1 - (end - ms) / span) * 10) / 10;
  const y = (value) => Math.round(BOTTOM - (BOTTOM - TOP) * axis.height(value));
  const distance = (sample) => Math.abs(x(sample.wall_ms) - (pointer ?? 1) * width);
  const shown = samples.reduce((best, it) => (distance(it) <= distance(best) ? it : best), samples[0]);

  const draw = ({ tone, value }) => stretches(samples.filter((it) => value(it) != null)).map((stretch) => {
    const points = stretch.map((it) => `${x(it.wall_ms)},${y(value(it))}`).join(" ");
    const [left, right] = [stretch[0], stretch.at(-1)].map((it) => x(it.wall_ms));
    return svg(`g.${tone}`,
      svg("polygon", { points: `${left},${BOTTOM} ${points} ${right},${BOTTOM}` }), svg("polyline", { points }));
  });
  const rule = (kind, x1, y1, x2, y2) => svg(`line.${kind}`, { x1, y1, x2, y2 });
  const deaths = view.cluster.history.recoveries.map((it) => x(it.declared_wall_ms)).filter((it) => it >= 0);
  const readings = lines.map(({ label, tone, value }) => {
    const reading = html("b", format(shown && value(shown)));
    return label ? key(tone, `${label} `, reading) : reading;
  });
  return html("section",
    html("div.title", html("h2", title), html("p.legend", readings)),
    svg("svg", { height: HEIGHT, role: "img", "aria-label": title },
      rule("grid", 0, BOTTOM, width, BOTTOM),
      axis.ticks.map((tick) => rule("grid", 0, y(tick), width, y(tick))),
      deaths.map((at) => rule("death", at, TOP, at, BOTTOM)),
      lines.map(draw),
      pointer != null && shown && rule("pointer", x(shown.wall_ms), TOP, x(shown.wall_ms), BOTTOM),
      axis.ticks.map((tick) => svg("text", { x: 0, y: y(tick) - 3 }, format(tick))),
      svg("text", { x: 0, y: HEIGHT - 2 }, clock(end - span)),
      svg("text", { x: width, y: HEIGHT - 2, "text-anchor": "end" }, clock(shown?.wall_ms ?? end))));
}

function stretches(samples) {
  const all = [];
  samples.forEach((sample, index) => {
    if (index === 0 || sample.wall_ms - samples[index - 1].wall_ms > GAP_MS) all.push([]);
    all.at(-1).push(sample);
  });
  return all;
}

/** An axis has its ticks, and gives a value's height from 0 to 1. */
function linear(values) {
  const highest = Math.max(10, ...values);
  const power = 10 ** Math.floor(Math.log10(highest));
  const top = power * [1, 2, 3, 4, 6, 8, 10].find((digit) => digit * power >= highest);
  return { ticks: [top / 2, top], height: (value) => value / top };
}

function logarithmic(values) {
  const powers = values.length ? values.map(Math.log10) : [2];
  const low = Math.ceil(Math.min(...powers)) - 1;
  const high = Math.max(low + 2, Math.ceil(Math.max(...powers)));
  const ticks = Array.from({ length: high - low }, (_, index) => 10 ** (high - index));
  return { ticks, height: (value) => (Math.log10(value) - low) / (high - low) };
}

for (const kind of ["pointermove", "pointerleave"]) {
  byId("charts").addEventListener(kind, (event) => {
    const box = event.target.closest("svg")?.getBoundingClientRect();
    pointer = box ? (event.clientX - box.left) / box.width : null;
    if (view) drawCharts(view);
  });
}
