// What the chosen route runs. Ferrybook's ledger has its seats, and any other state machine a card.
// That shows no command, since the admin token does not open what clients have sent.

import { $ } from "./dom.js";

let shown = {};

export const sellsSeats = (name) => shown.route === name && shown.machine === "ferrybook";

export function drawMachine(route) {
  shown = route;
  $("seating").hidden = !sellsSeats(route.route);
  $("machine").hidden = sellsSeats(route.route);
  const newest = Math.min(...route.nodes.map((n) => n.newest ?? Infinity));
  const waiting = newest > route.version && newest < Infinity ? `, and its workers have ${newest}` : "";
  $("machine-name").textContent = route.machine;
  $("machine-version").textContent = `version ${route.version}${waiting}`;
  $("machine-calls").hidden = route.route.startsWith("$"); // it is built in
  for (const name of $("machine-calls").querySelectorAll("b")) name.textContent = route.route;
}
