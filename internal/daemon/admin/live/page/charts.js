// Throughput and latency since the page was opened, from the gateways' histograms.

import { $, count } from "./dom.js";

const longest = 300_000; // of history, in ms
const smoothing = 5_000; // quantiles are over this long

let samples = [];
let marks = [];
let previous;

export function mark(label) {
  if (previous) marks.push({ at: previous.at + performance.now() - previous.seen, label });
}

// since returns the calls between two pulses, as cumulative buckets. A gateway
// that missed either pulse, or has restarted, is left out.
function since(before, after, kind) {
  const sum = [];
  for (const [id, kinds] of Object.entries(after.gateways)) {
    if (!before.gateways[id] || !kinds[kind]) continue;
    const grown = kinds[kind].map(({ ms, calls }, i) => ({ ms, calls: calls - (before.gateways[id][kind]?.[i]?.calls ?? 0) }));
    if (grown.every((b) => b.calls >= 0)) add(sum, grown);
  }
  return sum;
}

function add(sum, buckets) {
  buckets.forEach(({ ms, calls }, i) => ((sum[i] ??= { ms, calls: 0 }).calls += calls));
  return sum;
}

const total = (buckets) => buckets.at(-1)?.calls ?? 0;

function quantile(buckets, q) {
  const rank = q * total(buckets);
  if (rank === 0) return undefined;
  const i = buckets.findIndex((b) => b.calls >= rank);
  const [low, high] = [buckets[i - 1] ?? { ms: 0, calls: 0 }, buckets[i]];
  return low.ms + ((high.ms - low.ms) * (rank - low.calls)) / (high.calls - low.calls);
}

// drawCharts adds a pulse, and returns the newest sample.
export function drawCharts(pulse) {
  const { at } = pulse;
  if (previous && at > previous.at) {
    const seconds = (at - previous.at) / 1000;
    const buckets = since(previous, pulse, "write");
    const recent = samples.filter((s) => s.at > at - smoothing).reduce((sum, s) => add(sum, s.buckets), add([], buckets));
    const reads = total(since(previous, pulse, "read")) / seconds;
    samples.push({ at, buckets, writes: total(buckets) / seconds, reads, p50: quantile(recent, 0.5), p99: quantile(recent, 0.99) });
  }
  previous = { at, gateways: pulse.gateways, seen: performance.now() };
  samples = samples.filter((s) => s.at >= at - longest);
  marks = marks.filter((m) => m.at >= at - longest);
  chart($("throughput"), at, linear, { "key-second": "reads", "key-first": "writes" });
  chart($("latency"), at, logarithmic, { "key-second": "p50", "key-first": "p99" });
  return samples.at(-1) ?? {};
}

function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// A scale that reaches most has round ticks, and a height from 0 to 1 for each value.
function linear(most) {
  const power = 10 ** Math.floor(Math.log10(most));
  const top = power * [1, 2, 3, 4, 6, 8, 10].find((m) => m * power >= most);
  return { ticks: [0, top / 2, top], height: (value) => value / top };
}

function logarithmic(most) {
  const decades = Math.max(2, Math.ceil(Math.log10(most)));
  return { ticks: Array.from({ length: decades + 1 }, (_, i) => 10 ** i), height: (value) => Math.log10(Math.max(1, value)) / decades };
}

function chart(root, now, scaleFor, lines) {
  const { width, height } = root.getBoundingClientRect();
  const [left, right, top, bottom] = [48, width - 4, 16, height - 18];
  const span = [60_000, 120_000, longest].find((s) => s >= now - (samples[0]?.at ?? now));
  const scale = scaleFor(Math.max(10, ...samples.flatMap((s) => Object.values(lines).map((field) => s[field] ?? 0))));
  const x = (at) => right - ((now - at) / span) * (right - left);
  const y = (value) => bottom - scale.height(value) * (bottom - top);

  const parts = [];
  for (const value of scale.ticks) {
    parts.push(svg("line", { class: "grid", x1: left, x2: right, y1: y(value), y2: y(value) }));
    parts.push(svg("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, count(value)));
  }
  for (const [ago, anchor] of [[span, "start"], [span / 2, "middle"], [0, "end"]]) {
    parts.push(svg("text", { x: x(now - ago), y: height - 2, "text-anchor": anchor }, ago ? `${ago / 1000} s ago` : "now"));
  }
  for (const { at, label } of marks.filter((m) => m.at <= now)) {
    const line = svg("line", { x1: x(at), x2: x(at), y1: top - 3, y2: bottom });
    parts.push(svg("g", { class: "mark" }, line, svg("text", { x: x(at) + 3, y: 9, "text-anchor": "end" }, label)));
  }
  for (const [className, field] of Object.entries(lines)) {
    const step = (s, i) => (s[field] === undefined ? "" : `${samples[i - 1]?.[field] === undefined ? "M" : "L"}${x(s.at)},${y(s[field])}`);
    parts.push(svg("path", { class: className, d: samples.map(step).join("") }));
  }
  root.replaceChildren(...parts);
}
