// These refuse what a URL or JSON could not carry to a gateway unchanged.
import { Problem } from "./errors.js";

export function invalid(detail: string): Problem {
  return new Problem(400, { code: "bad_request", detail });
}

/** A name such as ".." would lead to another path. */
export function name(text: string): string {
  if (typeof text !== "string" || !/^[A-Za-z0-9_-]{1,64}$/.test(text)) {
    throw invalid(`${JSON.stringify(text)} is no name: that is 1 to 64 letters, digits, _ and -`);
  }
  return text;
}

/** NaN or an invalid Date would become null, which counts as absent, and a Map would become {}. */
export function json(body: object): string {
  return JSON.stringify(body, function (this: Record<string, unknown>, member, value) {
    if (this[member] instanceof Date) throw invalid(`${member} is a Date: give its getTime()`);
    if (value instanceof Map) throw invalid(`${member} is a Map: give Object.fromEntries() of it`);
    if (typeof value === "number" && !Number.isFinite(value)) throw invalid(`${member} is ${value}`);
    return value;
  });
}

export function query(parameters: Record<string, string | number | undefined>): string {
  const given = Object.entries(parameters).filter(([, value]) => value !== undefined);
  return "?" + given.map(([key, value]) => `${key}=${encodeURIComponent(value!)}`).join("&");
}
