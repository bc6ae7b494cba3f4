// The machines and their disks. In a large cluster only those in trouble are named, and the rest are dots.

import { $, bytes, count, counted, make, some } from "./dom.js";

const mostCards = 10;

const isLost = (m) => m.state === "silent" || m.state === "dead";
const isWell = (m) => m.state === "up" && !m.disks?.some((d) => d.silent || d.draining);
const key = (m) => (isLost(m) ? "key-down" : isWell(m) ? "key-well" : "key-short");

function describe({ id, records, free, silent, draining }) {
  const state = [draining && (records ? "draining" : "drained"), silent && "silent", free !== undefined && `${bytes(free)} free`];
  return `${id}: ${[counted(records, "record"), ...state].filter(Boolean).join(", ")}`;
}

const place = (m) => [m.zone, m.state].filter(Boolean).join(" · ");
const card = (m) =>
  make("article", key(m), make("h3", "", m.host, " ", make("small", "", place(m))),
    make("div", "", ...(m.disks ?? []).map((d) => make("p", d.silent ? "note silent" : "note", describe(d)))));
const dot = (m) => Object.assign(make("i", key(m)), { title: [`${m.host} · ${place(m)}`, ...(m.disks ?? []).map(describe)].join("\n") });

// losses names the machines, and the other disks in use, that do not answer.
export function losses(machines) {
  const disks = machines.filter((m) => !isLost(m)).flatMap((m) => m.disks ?? []);
  const silent = disks.filter((d) => d.silent && (d.records > 0 || !d.draining));
  return some([...machines.filter(isLost).map((m) => `${m.host} is ${m.state}`), ...silent.map((d) => `${d.id} is silent`)]);
}

let drawn; // redrawing would drop the user's selection

export function drawFleet({ machines, moving, notes = [] }) {
  const disks = machines.flatMap((m) => m.disks ?? []);
  const least = Math.min(...disks.map((d) => d.free ?? Infinity));
  $("fleet-note").textContent = [
    `${count(machines.filter((m) => !isLost(m)).length)} of ${count(machines.length)} up`,
    counted(disks.length, "shard"),
    least < Infinity && `the fullest has ${bytes(least)} free`,
    moving > 0 && `${counted(moving, "record")} moving`,
  ].filter(Boolean).join(" · ");

  const few = machines.length <= mostCards;
  const named = few ? machines : machines.filter((m) => !isWell(m)).sort((a, b) => isLost(b) - isLost(a)).slice(0, mostCards);
  const hosts = make("div", "", make("div", "dots", ...(few ? [] : machines.map(dot))), make("div", "cards", ...named.map(card)));
  if (drawn === (drawn = hosts.innerHTML + notes)) return;
  $("hosts").replaceChildren(...hosts.children);
  $("notes").replaceChildren(...notes.map((note) => make("li", "", note)));
}
