// The page: a pulse of the whole cluster each second, and one route more closely.

import { call, every } from "./api.js";
import { drawCharts } from "./charts.js";
import { $, count } from "./dom.js";
import { drawFleet } from "./fleet.js";
import { drawMachine } from "./machine.js";
import "./mischief.js";
import { drawNodes } from "./nodes.js";
import { chosen, drawRoutes } from "./routes.js";
import { allowSeats, drawSeats } from "./seats.js";
import { drawOutage, drawStatus, setStatus } from "./status.js";

// Whether the token opens neither seats nor signals. Only one that does is told that a path is unknown.
let readOnly;
const isReadOnly = () => call("rights").catch((error) => ({ 403: true, 404: false })[error.status]);

async function drawPulse() {
  const pulse = await call("live/pulse");
  readOnly ??= await isReadOnly();
  if (readOnly) $("seats-note").textContent = "Seats are shown only to an admin token.";
  drawStatus(pulse);
  drawFleet(pulse);
  drawRoutes(pulse);
  const { writes, p99 } = drawCharts(pulse);
  $("writes").textContent = writes === undefined ? "–" : count(writes);
  $("p99").textContent = p99 === undefined ? "–" : `${count(p99)} ms`;
  $("workers").textContent = count(pulse.workers);
  $("started").textContent = count(pulse.counters?.workers_started);
  $("elections").textContent = count(pulse.counters?.elections);
  $("rejected").textContent = count(pulse.counters?.store_rejected_writes);
  $("mischief").hidden = readOnly || !pulse.demo || !pulse.stand_in;
  allowSeats(pulse);
}

async function drawRoute() {
  const name = chosen();
  if (!name) return;
  const route = await call(`routes/${name}`);
  if (name !== chosen()) return;
  drawNodes(route);
  drawMachine(route);
}

every(1000, drawPulse, () => setStatus("down", "The cluster does not answer"));
every(3000, drawOutage, () => ($("outage").hidden = true));
every(250, drawRoute, (error) => ($("route-state").textContent = error.message));
every(500, async () => readOnly === false && drawSeats(), (error) => ($("seats-note").textContent = error.message));
