// A sailing's seat map, and make-believe customers to keep it changing.

import { call, sleep } from "./api.js";
import { $, count, make, resize } from "./dom.js";
import { sellsSeats } from "./machine.js";
import { chosen } from "./routes.js";

const demoSeats = 300;
const kinds = { ".": "key-free", H: "key-held", S: "key-sold" };
const sailings = (route) => `live/routes/${route}/sailings`;
const random = (n) => Math.floor(Math.random() * n);

let listed = {}; // which route the menu is of, and when it was read
let sleepy = true; // routes here may sleep, so their seats are read only when that is asked for
let asked; // the route whose seats were
let demo; // the customers, while they are booking

async function listSailings(route) {
  const names = (await call(`${sailings(route)}?limit=200`)).sailings.map((s) => s.sailing);
  const menu = $("sailing");
  const own = demo?.route === route ? demo.sailing : undefined;
  const kept = listed.route === route ? menu.value : own;
  const all = [...new Set([own, kept, ...names].filter(Boolean))].sort();
  if (all.join() !== [...menu.options].map((o) => o.value).join()) menu.replaceChildren(...all.map((name) => new Option(name)));
  menu.value = kept || all[0];
  menu.hidden = all.length === 0;
  listed = { route, at: Date.now() };
}

export async function drawSeats() {
  const route = chosen();
  if (!sellsSeats(route)) return;
  $("look").hidden = !sleepy || asked === route || demo?.route === route;
  if (!$("look").hidden) {
    $("seats").replaceChildren();
    $("sailing").hidden = true;
    $("seats-note").textContent = "Showing its seats keeps a route awake.";
    return;
  }
  if (listed.route !== route || Date.now() - listed.at > 3000) await listSailings(route);
  const sailing = $("sailing").value;
  const { map = "", free, index } = sailing ? await call(`${sailings(route)}/${sailing}`) : {};
  const side = Math.sqrt(($("seats").clientWidth * 190) / map.length) - 3;
  $("seats").style.setProperty("--size", `${Math.min(24, Math.max(4, side))}px`);
  resize($("seats"), map.length, (i) => Object.assign(make("i"), { title: `seat ${i + 1}` })).forEach((seat, i) => {
    seat.className = kinds[map[i]];
  });
  $("seats-note").textContent = sailing
    ? `${count(free)} of ${count(map.length)} free, as of index ${count(index)}.`
    : `${route} has no sailing yet.${$("book").hidden ? "" : " “Book seats” opens one."}`;
}

export function allowSeats(pulse) {
  sleepy = pulse.sleepy;
  $("book").hidden = !pulse.demo;
}

$("look").onclick = () => (asked = chosen());

// write repeats a call under one key until it is decided, as any client should.
async function write(customers, path, method, body) {
  const key = crypto.getRandomValues(new Uint32Array(3)).join("-");
  while (customers === demo) {
    try {
      return await call(`${sailings(customers.route)}/${customers.sailing}${path}`, { method, body, key });
    } catch (error) {
      if (error.status < 500 && error.status !== 429) return undefined;
      await sleep(200);
    }
  }
}

// shop holds seats and mostly buys them. The oldest sales are refunded, so the
// ferry never fills.
async function shop(customers) {
  while (customers === demo) {
    const first = 1 + random(demoSeats - 3);
    const seats = Array.from({ length: 1 + random(4) }, (_, i) => first + i);
    const held = await write(customers, "/bookings", "POST", { seats, customer: "demo", ttl_ms: 6000 });
    await sleep(100 + random(300));
    if (held && random(4) > 0 && (await write(customers, `/bookings/${held.booking}/sell`, "POST"))) customers.sold.push(held.booking);
    if (customers.sold.length > 50) await write(customers, `/bookings/${customers.sold.shift()}/refund`, "POST");
  }
}

$("book").onclick = async () => {
  // The admin port writes only to sailings with this prefix.
  const sailing = `live-demo-${Date.now().toString(36)}`;
  const customers = (demo = demo || !chosen() ? undefined : { route: chosen(), sailing, sold: [] });
  Object.assign($("book"), { ariaPressed: String(!!demo), textContent: demo ? "Stop booking" : "Book seats" });
  if (!customers || !(await write(customers, "", "PUT", { seats: demoSeats }))) return;
  listed = {};
  // A browser makes six calls to a host at once, and the page needs three.
  for (let i = 0; i < 3; i++) shop(customers);
};
