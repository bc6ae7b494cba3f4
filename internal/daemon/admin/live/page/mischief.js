// The buttons that do harm. Each tells only what it has seen through the admin API.

import { call, sleep } from "./api.js";
import { mark } from "./charts.js";
import { $, count, make } from "./dom.js";
import { frozen } from "./nodes.js";
import { chosen } from "./routes.js";

const buttons = ["kill", "zombie", "storm"].map($);
let began;

function tell(text, className = "") {
  const seconds = ((performance.now() - began) / 1000).toFixed(1);
  $("story").append(make("li", className, make("time", "", `${seconds} s`), make("span", "", text)));
}

async function play(story) {
  for (const button of buttons) button.disabled = true;
  $("story").replaceChildren();
  began = performance.now();
  await story().catch((error) => tell(error.message, "trouble"));
  for (const button of buttons) button.disabled = false;
}

// until asks for a path again and again, until found makes something of the answer.
async function until(what, path, found) {
  for (const deadline = performance.now() + 30_000; performance.now() < deadline; await sleep(path.startsWith("routes/") ? 80 : 250)) {
    const result = found(await call(path));
    if (result) return result;
  }
  throw new Error(`Gave up waiting for ${what}.`);
}

async function signal(name, ids, label) {
  const { signalled } = await call("signals", { method: "POST", body: { signal: name, ids } });
  if (signalled.length === 0) throw new Error("The worker had already gone. Try again.");
  if (label) {
    began = performance.now();
    mark(label);
  }
  return signalled;
}

// strike signals the chosen route's leader, and tells how the route recovers.
async function strike(name, label, opening, then) {
  const path = `routes/${chosen()}`;
  const victim = await until("a leader", path, (r) => r.serving && r.nodes[r.leader - 1]);
  await signal(name, [victim.worker], label);
  opening(victim);
  const recovery = Promise.all([
    until("a new leader", path, (r) => r.serving && r.term > victim.term && r).then((r) =>
      tell(`Node ${r.leader} won term ${r.term}, and the route takes writes again.`),
    ),
    until("a new worker", path, (r) => r.nodes.find((n) => n.node === victim.node && n.incarnation > victim.incarnation)).then((n) =>
      tell(`A new worker claimed node ${n.node}. Its incarnation is ${n.incarnation}.`),
    ),
  ]);
  await (then ? then(victim, recovery) : recovery);
}

function kill() {
  return strike("KILL", "kill", (v) => tell(`Killed the leader: node ${v.node}, incarnation ${v.incarnation}.`));
}

function zombie() {
  const opening = (v) => {
    frozen.add(v.worker);
    tell(`Froze the leader: node ${v.node}, incarnation ${v.incarnation}. Nobody has been told.`);
  };
  return strike("STOP", "zombie", opening, async ({ worker, incarnation }, recovery) => {
    const fenced = (totals) => totals.counters.store_rejected_writes ?? 0;
    let before;
    try {
      await recovery;
      await sleep(1200);
      before = fenced(await call("totals"));
    } finally {
      frozen.delete(worker);
      await signal("CONT", [worker]);
    }
    tell(`Woke incarnation ${incarnation}. It is a zombie: it believes that it still leads.`);
    await until("the zombie to leave", "processes", (p) => !p.processes.some((w) => w.id === worker));
    await sleep(300); // for a fresh count
    const rejected = fenced(await call("totals")) - before;
    const writes = rejected === 1 ? "a write" : `${count(rejected)} writes`;
    if (rejected > 0) tell(`The store’s fence rejected ${writes}, and the zombie exited.`, "moral");
    else tell("The zombie saw that it had been replaced, and exited before it wrote.", "moral");
  });
}

async function storm() {
  const workers = (await call("processes")).processes.filter((p) => p.kind === "worker");
  const { routes } = await call("routes");
  const shuffled = workers.map((w) => [Math.random(), w.id]).sort(([a], [b]) => a - b);
  const dead = new Set(await signal("KILL", shuffled.slice(0, Math.ceil(workers.length * 0.3)).map(([, id]) => id), "storm"));
  tell(`Killed ${count(dead.size)} of ${count(workers.length)} workers at once.`);

  const votes = (n) => !dead.has(n.worker) && (n.role === "leader" || n.role === "follower");
  const serves = (r) => r.serving && votes(r.nodes[r.leader - 1]) && r.nodes.filter(votes).length > r.nodes.length / 2;
  const leaderless = routes.filter((r) => !serves(r));
  tell(`${count(leaderless.length)} of ${count(routes.length)} routes lost their leader or their quorum.`);
  await until("every route to serve", "routes", (all) => all.routes.every(serves));
  tell("Every route takes writes again.", "moral");
  await until("every node to have a worker", "routes", (all) => all.routes.every((r) => r.nodes.every(votes)));
  tell("Every node has a worker again.");
}

$("kill").onclick = () => play(kill);
$("zombie").onclick = () => play(zombie);

// A storm hits every route, so it takes two clicks, with the focus on the button in between. The pointer
// is no guide: the button moves from under it whenever a line of trouble comes or goes.
function arm(armed) {
  if (armed) $("storm").focus(); // Safari's clicks do not
  $("storm").classList.toggle("armed", armed);
  $("storm").textContent = armed ? "Kill 30%? Click again" : "Start a storm";
}
$("storm").onblur = () => arm(false);
$("storm").onclick = () => {
  const sure = $("storm").classList.contains("armed");
  arm(!sure);
  if (sure) play(storm);
};
