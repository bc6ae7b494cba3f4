// The verdict at the top of the page, and during an outage its causes and remedies.

import { call } from "./api.js";
import { $, count, counted, make } from "./dom.js";
import { losses } from "./fleet.js";

export function setStatus(className, text) {
  Object.assign($("status"), { className, textContent: text });
}

export function drawStatus({ total, down, troubled, trouble, unready, streams_down, machines }) {
  const stopped = [
    down > 0 && `${count(down)} of ${count(total)} routes not serving`,
    trouble && "The catalog of routes is not serving",
    streams_down > 0 && `${counted(streams_down, "group")} of streams not serving`,
  ].filter(Boolean);
  if (unready && stopped.length === 0) stopped.push(`Not serving: ${unready}`);
  const serving = total > 1 ? `All ${count(total)} routes serving` : total ? "The route is serving" : "No routes yet";
  const lost = losses(machines) || (troubled > 0 ? `${count(troubled)} short of a node` : "");
  if (stopped.length > 0) setStatus("down", [...stopped, lost].filter(Boolean).join(" · "));
  else setStatus(lost ? "short" : "well", lost ? `${serving}, but ${lost}` : serving);
  $("status").title = trouble ?? "";
}

// drawOutage has every server asked, so it does nothing while all is served.
export async function drawOutage() {
  const { down, causes = [], remedies = [] } = $("status").className === "down" ? await call("outage") : {};
  const line = (label) => (text) => make("p", "", make("b", "", label), text);
  $("outage").hidden = !down;
  $("outage").replaceChildren(make("h2", "", down ?? ""), ...causes.map(line("Cause: ")), ...remedies.map(line("Remedy: ")));
}
