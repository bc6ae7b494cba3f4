// The page: a pulse of the whole cluster each second, and one route more closely.

import { call, every } from "./api.js";
import { drawCharts } from "./charts.js";
import { $, count } from "./dom.js";
import { drawMachine } from "./machine.js";
import "./mischief.js";
import { drawNodes } from "./nodes.js";
import { chosen, drawRoutes } from "./routes.js";
import { drawSeats } from "./seats.js";

function setStatus(className, text) {
  Object.assign($("status"), { className, textContent: text });
}

async function drawPulse() {
  const pulse = await call("live/pulse");
  const all = pulse.routes.length;
  const down = pulse.routes.filter((r) => !r.serving).length;
  if (down > 0) setStatus("down", `${count(down)} of ${count(all)} routes not serving`);
  else if (pulse.trouble) setStatus("down", "The catalog of routes is not serving");
  else setStatus("well", all > 1 ? `All ${count(all)} routes serving` : all ? "The route is serving" : "No routes yet");
  $("status").title = pulse.trouble ?? "";

  drawRoutes(pulse.routes);
  const { writes, p99 } = drawCharts(pulse);
  $("writes").textContent = writes === undefined ? "–" : count(writes);
  $("p99").textContent = p99 === undefined ? "–" : `${count(p99)} ms`;
  $("workers").textContent = count(pulse.workers);
  $("started").textContent = count(pulse.counters?.workers_started);
  $("elections").textContent = count(pulse.counters?.elections);
  $("rejected").textContent = count(pulse.counters?.store_rejected_writes);
  $("mischief").hidden = !pulse.stand_in;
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
every(250, drawRoute, (error) => ($("route-state").textContent = error.message));
every(500, drawSeats, (error) => ($("seats-note").textContent = error.message));
