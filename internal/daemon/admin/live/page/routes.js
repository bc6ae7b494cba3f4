// Every route at a glance. The chosen one is kept in the address, so it can be linked to.

import { $, count, make, resize } from "./dom.js";

const roleNames = { l: "leader", f: "follower", c: "candidate", r: "recovering", a: "absent", o: "silent" };

let routes = [];
let before = new Map(); // commit positions a pulse ago, by name

const isName = (text) => /^[\w-]{1,64}$/.test(text);

export function chosen() {
  const name = location.hash.slice(1);
  return isName(name) ? name : routes[0]?.name;
}

function health({ name, serving, roles, commit, trouble }) {
  if (!serving) return "key-down";
  if (trouble || /[^lf]/.test(roles)) return "key-short";
  return commit > before.get(name) ? "key-busy" : "key-well";
}

export function drawRoutes({ routes: latest, total, asleep }) {
  const others = total - asleep - latest.length;
  const left = [asleep > 0 && `${count(asleep)} asleep`, others > 0 && `${count(others)} more not drawn`].filter(Boolean);
  $("routes-note").textContent = left.length > 0 ? `${left.join(", and ")}. To see one, type its name and press Enter.` : "";
  before = new Map(routes.map((r) => [r.name, r.commit]));
  // The catalog deals routes over shared workers, so its order is not their names'.
  const { compare } = new Intl.Collator("en", { numeric: true });
  routes = latest.toSorted((a, b) => compare(a.name, b.name));
  paint();
}

function paint() {
  const grid = $("routes");
  const layout = routes.length <= 30 ? "cards" : routes.length <= 260 ? "bars" : "dots";
  const side = Math.sqrt((grid.clientWidth * 300) / routes.length) - 2;
  grid.className = layout;
  grid.style.setProperty("--size", layout === "dots" ? `${Math.min(22, Math.max(4, side))}px` : "");

  const [wanted, current] = [$("find").value.trim(), chosen()];
  resize(grid, routes.length, () => make("button")).forEach((tile, i) => {
    const route = routes[i];
    const className = health(route) + (route.name.includes(wanted) ? "" : " unmatched");
    const drawn = [route.name, route.roles, route.trouble, className, layout, route.name === current].join();
    if (tile.drawn === drawn) return;
    const title = route.trouble ?? `${route.name}: ${[...route.roles].map((r) => roleNames[r]).join(", ")}`;
    Object.assign(tile, { drawn, className, title, value: route.name, tabIndex: layout === "cards" ? 0 : -1 });
    tile.ariaCurrent = route.name === current ? "true" : null;
    tile.replaceChildren(...(layout === "cards" ? [make("span", "", route.name), ...[...route.roles].map((r) => make("i", r))] : []));
  });
}

$("routes").onclick = ({ target }) => {
  const tile = target.closest("button");
  if (tile) location.hash = tile.value;
};
$("find").oninput = ({ target }) => {
  if (routes.some((r) => r.name === target.value.trim())) location.hash = target.value.trim();
  paint();
};
$("find").onkeydown = ({ key, target }) => {
  if (key === "Enter" && isName(target.value.trim())) location.hash = target.value.trim();
};
addEventListener("hashchange", paint);
