import type { Code, Reason, Schemas, State } from "./types.js";

/** A refusal. A write that throws one did not take effect, and never will, unless its code is `journey_broken`. */
export class Problem extends Error {
  override name = "Problem";
  /** Absent if the answer was not a gateway's. */
  readonly code?: Code;
  /** `index` and `at` are there if the route decided the refusal. */
  readonly index?: number;
  readonly at?: number;
  /** With `wrong_state`: the booking's or the journey's. */
  readonly state?: State;
  /** With `leg_refused`: the first that was, from 1, and why. */
  readonly leg?: number;
  readonly reason?: Reason;
  /** With `log_trimmed`: where the log now starts. */
  readonly first?: number;
  /** @internal How far a call for the log has read, if it has got on. */
  progress?: { next: number; headers: Headers };

  constructor(
    readonly status: number,
    document: Partial<Schemas["Problem"]>,
    readonly retryAfterMs = 0,
  ) {
    super(`${document.detail ?? "the answer is not a gateway's"} (${status} ${document.code ?? "with no code"})`);
    ({ code: this.code, index: this.index, at: this.at, state: this.state, leg: this.leg, reason: this.reason, first: this.first } = document);
  }
}

/** A write may or may not take effect, or may have already. Repeat it with `key`, however much later, to find out. */
export class UndecidedError extends Error {
  override name = "UndecidedError";

  constructor(
    readonly key: string,
    cause: unknown,
  ) {
    super(`the write with key ${key} may or may not take effect: ${cause}`, { cause });
  }
}

/** A route may lack writes that were read from it: it was restored or made again, or its loss was accepted. */
export class RewoundError extends Error {
  override name = "RewoundError";

  constructor() {
    super("the route has gone back, and may lack writes that were read from it");
  }
}

/** Whether another try may get another answer. */
export function passing(error: unknown): boolean {
  return error instanceof Problem ? (error.status === 429 || error.status >= 500) && !error.progress : !(error instanceof RewoundError);
}

/** Whether this answers every try with the key. A retired sailing has forgotten its keys, so it speaks for none. */
export function settles(error: unknown): boolean {
  if (!(error instanceof Problem) || passing(error)) return false;
  return error.code === "key_reused" || (!!error.index && error.code !== "sailing_retired");
}

const anySending: (Code | undefined)[] = ["bad_request", "not_found", "method_not_allowed", "body_too_large"];
const oneSending: (Code | undefined)[] = ["unauthorized", "forbidden", "foreign_origin", "no_such_route"];

/** Whether a gateway refused all of one try before it sent the route anything. Between two sendings, a token or a route may have gone. */
export function turnedAway(error: unknown, sentOnce: boolean): boolean {
  return error instanceof Problem && (anySending.includes(error.code) || (sentOnce && oneSending.includes(error.code)));
}
