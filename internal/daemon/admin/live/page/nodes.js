// One route's nodes, and the workers that run them now.

import { $, count, duration, resize } from "./dom.js";

// frozen holds the workers that this page has paused. The keeper takes longer to notice.
export const frozen = new Set();

export function drawNodes(route) {
  $("route-name").textContent = route.route;
  const position = Math.max(...route.nodes.map((n) => n.commit ?? 0));
  const state = route.serving ? `node ${route.leader} leads` : route.leader ? `node ${route.leader} is not serving yet` : "no leader";
  $("route-state").textContent = route.asleep ? "asleep until its next call" : `${state} · term ${route.term} · ${count(position)} entries committed`;
  const troubled = route.nodes.filter((n) => n.trouble).map((n) => `node ${n.node}: ${n.trouble}`);
  $("route-trouble").textContent = route.trouble ?? troubled.join("; ");

  const create = () => $("node").content.firstElementChild.cloneNode(true);
  resize($("nodes"), route.nodes.length, create).forEach((card, i) => {
    const { node, role, incarnation, term, worker, store_shard, host, overdue, age_ms = 0, life_ms = 0 } = route.nodes[i];
    const shown = frozen.has(worker) ? "frozen" : overdue ? "silent" : role;
    const set = (selector, text) => (card.querySelector(selector).textContent = text);
    card.className = `node ${shown}`;
    card.title = worker && `${worker} on ${host}`;
    set("h3", `node ${node}`);
    set(".role", shown);
    set("b", incarnation);
    set(".left", worker ? `${duration(life_ms)} to live` : "no worker");
    set(".term", worker ? `term ${term}` : "–");
    set(".where", `on ${store_shard}`);
    card.querySelector(".life i").style.width = `${worker ? (100 * Math.max(0, life_ms)) / (age_ms + life_ms) : 0}%`;
  });
}
