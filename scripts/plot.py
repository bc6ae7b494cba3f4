#!/usr/bin/env python3
"""Plot the JSON results of `mayfly bench` and `mayfly chaos` as SVG.

    scripts/plot.py load 'one node a worker=a1.json,a2.json' 'shared=b1.json,b2.json' > load.svg
    scripts/plot.py time run.json > time.svg

`load` draws write latency against load, a curve for each list of results.
`time` draws one run second by second, with its faults marked.
"""

import argparse
import json
import math
import statistics
from collections import defaultdict
from xml.sax.saxutils import escape

WIDTH, LEFT, RIGHT = 960, 70, 20
COLOURS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#444444"]  # safe for the colour-blind
DASHED = "5 4"


def text(x, y, words, anchor="start", colour="#333", extra=""):
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" fill="{colour}" {extra}>{escape(words)}</text>'


def line(x1, y1, x2, y2, colour, dash=""):
    return f'<path d="M{x1:.1f} {y1:.1f}L{x2:.1f} {y2:.1f}" stroke="{colour}" stroke-dasharray="{dash}"/>'


def linear_ticks(highest):
    rough = max(highest, 1) / 6
    step = next(m * 10 ** math.floor(math.log10(rough)) for m in (1, 2, 5, 10) if m * 10 ** math.floor(math.log10(rough)) >= rough)
    return [i * step for i in range(math.ceil(max(highest, 1) / step) + 1)]


def log_ticks(values):
    values = [v for v in values if v] or [1]
    ticks = [m * 10**e for e in range(-2, 7) for m in (1, 2, 5)]
    low = max(t for t in ticks if t <= max(min(values), ticks[0]))
    high = min(t for t in ticks if t > max(values))
    return [t for t in ticks if low <= t <= high]


class Panel:
    """One pair of axes. A value of None is an unanswered call, and is drawn at the top."""

    def __init__(self, out, top, height, xticks, yticks, xlabel, ylabel, log):
        self.out, self.top, self.bottom = out, top, top + height
        self.xmax, self.yticks, self.scale = xticks[-1], yticks, math.log if log else float
        self.legend = WIDTH - RIGHT
        for t in yticks:
            out += [line(LEFT, self.y(t), WIDTH - RIGHT, self.y(t), "#e4e4e4"), text(LEFT - 6, self.y(t) + 4, f"{t:,g}", "end")]
        out += [text(self.x(t), self.bottom + 16, f"{t:,g}", "middle") for t in xticks]
        out += [text(LEFT, top - 8, ylabel, extra='font-weight="bold"'), text((LEFT + WIDTH) / 2, self.bottom + 34, xlabel, "middle")]

    def x(self, v):
        return LEFT + (WIDTH - LEFT - RIGHT) * v / self.xmax

    def y(self, v):
        if v is None or v == math.inf:
            return self.top
        low, high = self.scale(self.yticks[0]), self.scale(self.yticks[-1])
        return self.bottom - (self.bottom - self.top) * (self.scale(max(v, self.yticks[0])) - low) / (high - low)

    def curve(self, points, colour, label="", dash="", dots=False):
        path = " ".join(f"{self.x(x):.1f},{self.y(y):.1f}" for x, y in points)
        self.out.append(f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="1.5" stroke-dasharray="{dash}"/>')
        if dots:
            self.out += [f'<circle cx="{self.x(x):.1f}" cy="{self.y(y):.1f}" r="3" fill="{colour}"/>' for x, y in points]
        if label:
            self.out.append(text(self.legend, self.top - 8, label, "end", colour))
            self.legend -= 7 * len(label) + 14

    def goal(self, ms):
        if self.yticks[0] <= ms <= self.yticks[-1]:
            self.out += [line(LEFT, self.y(ms), WIDTH - RIGHT, self.y(ms), "#777", "2 3"), text(WIDTH - RIGHT, self.y(ms) - 4, f"goal: {ms:g} ms", "end", "#777")]

    def mark(self, mark, labelled):
        x = self.x(mark["from"])
        width = max(1.5, self.x(mark["to"]) - x)
        self.out.append(f'<rect x="{x:.1f}" y="{self.top}" width="{width:.1f}" height="{self.bottom - self.top}" fill="#000" opacity="0.07"/>')
        if labelled:
            self.out.append(text(x + 3, self.top + 4, mark["name"], colour="#666", extra=f'font-size="10" transform="rotate(90 {x + 3:.1f} {self.top + 4})"'))


def read(path):
    with open(path) as f:
        return json.load(f)


def by_rate(paths):
    """Returns (rate, p50, p99) in order of rate. Repeated runs give their median."""
    runs = defaultdict(list)
    for result in map(read, paths):
        runs[result["workload"]["rate"]].append(result["phases"][0]["writes"])

    def median(rate, figure):
        return statistics.median(math.inf if w[figure] is None else w[figure] for w in runs[rate])

    return [(rate, median(rate, "p50_ms"), median(rate, "p99_ms")) for rate in sorted(runs)]


def plot_load(out, args):
    curves = [(label, by_rate(paths.split(","))) for label, _, paths in (c.rpartition("=") for c in args.inputs)]
    points = [p for _, curve in curves for p in curve]
    waits = [v for p in points for v in p[1:] if v != math.inf] + [args.goal]
    panel = Panel(out, 56, 380, linear_ticks(max(p[0] for p in points)), log_ticks(waits), "writes a second", "write p99 (p50 dashed), ms", True)
    panel.goal(args.goal)
    for i, (label, curve) in reversed(list(enumerate(curves))):
        colour = COLOURS[i % len(COLOURS)]
        panel.curve([(rate, p50) for rate, p50, _ in curve], colour, dash=DASHED)
        panel.curve([(rate, p99) for rate, _, p99 in curve], colour, label, dots=True)
    return 485


def plot_time(out, args):
    result = read(args.inputs[0])
    series = result["series"][: max(p["to"] for p in result["phases"])]
    marks = result.get("marks") or [p for p in result["phases"] if p["name"] == result["scenario"] != "steady"]
    seconds = linear_ticks(len(series))
    waits = Panel(out, 56, 280, seconds, log_ticks([p[k] for p in series for k in ("write_p50_ms", "write_p99_ms")] + [args.goal]), "", "write latency, ms", True)
    rates = Panel(out, 390, 150, seconds, linear_ticks(max(max(p["writes"], p["refused"]) for p in series)), "seconds", "calls a second", False)
    for mark in marks:
        waits.mark(mark, True)
        rates.mark(mark, False)
    waits.goal(args.goal)
    for panel, key, colour, label in [(waits, "write_p50_ms", 0, "p50"), (waits, "write_p99_ms", 1, "p99"), (rates, "refused", 3, "refused"), (rates, "writes", 2, "writes decided")]:
        if any(p[key] != 0 for p in series):
            panel.curve([(p["t"] + 0.5, p[key]) for p in series if panel is rates or p[key] != 0], COLOURS[colour], label)
    return 590


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kind", choices=["load", "time"])
    parser.add_argument("inputs", nargs="+", metavar="[LABEL=]FILE[,FILE...]")
    parser.add_argument("--title", default="")
    parser.add_argument("--goal", type=float, default=50, help="draw a line at this many ms (default: 50)")
    args = parser.parse_args()

    out = [text(WIDTH / 2, 22, args.title, "middle", extra='font-size="15"')]
    height = {"load": plot_load, "time": plot_time}[args.kind](out, args)
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" font-family="sans-serif" font-size="12">')
    print(f'<rect width="{WIDTH}" height="{height}" fill="white"/>', *out, "</svg>", sep="\n")


if __name__ == "__main__":
    main()
