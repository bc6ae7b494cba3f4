// Small helpers for drawing. Names come from clients, so nothing is ever parsed as HTML.

export const $ = (id) => document.getElementById(id);

export function make(tag, className = "", ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// resize gives parent exactly count children, and keeps those that it has.
export function resize(parent, count, create) {
  for (let n = parent.childElementCount; n < count; n++) parent.append(create(n));
  for (let n = parent.childElementCount; n > count; n--) parent.lastElementChild.remove();
  return [...parent.children];
}

export const count = (n) => Math.round(n ?? 0).toLocaleString("en");

export function duration(ms) {
  const s = Math.max(0, Math.round(ms / 1000));
  return s < 60 ? `${s} s` : `${Math.floor(s / 60)}:${String(s % 60).padStart(2, "0")}`;
}

export const counted = (n, thing) => `${count(n)} ${thing}${n === 1 ? "" : "s"}`;

export const bytes = (n) => (n < 1e10 ? `${count(n / 1e6)} MB` : `${count(n / 1e9)} GB`);

// some lists the first three items, and counts the rest.
export const some = (items) => items.slice(0, 3).join(", ") + (items.length > 3 ? `, and ${count(items.length - 3)} more` : "");
