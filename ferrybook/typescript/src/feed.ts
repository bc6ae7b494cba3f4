import { json } from "./encode.js";
import type { Gateways, Options } from "./gateways.js";
import type { Booking, Journey, Schemas, Timetable } from "./types.js";

/** `after` has each route's last stored position. `parts` consumers, numbered from 0, share the routes. */
export type Feed = Schemas["Feed"];

/** `booking`, `journey` and `timetable` are whole states. */
export type Change =
  | { kind: "booking"; sailing: string; booking: Booking }
  | { kind: "journey"; sailing: string; journey: Journey }
  | { kind: "timetable"; sailing: string; timetable: Timetable }
  | { kind: "retired"; sailing: string };

/** What has happened on one route. Store all of it in one transaction, to have each change exactly once. */
export type Update =
  | {
      route: string;
      deleted: false;
      /** Forget all of the route first. What it has follows, in this and later updates. */
      reset: boolean;
      changes: Change[];
      position: string;
    }
  | {
      route: string;
      /** Forget the route and its position. */
      deleted: true;
    };

export function follow(gateways: Gateways, from: Feed, options: Options): AsyncGenerator<Update, void> {
  const after = new Map(Object.entries(from.after ?? {}));
  const { part, parts } = JSON.parse(json(from)) as Feed;
  return gateways.persist<Update>(options, async function* (send, attempt) {
    const response = await send({ method: "POST", path: "/v1/feed", body: json({ after: Object.fromEntries(after), part, parts }) });
    // Lines wait here for their position, and are dropped with the connection.
    const open = new Map<string, { reset: boolean; changes: Change[] }>();
    for await (const lines of attempt.lines(response, "application/x-ndjson")) {
      for (const text of lines) {
        const line: Schemas["FeedLine"] = JSON.parse(text);
        const { route, position } = line;
        if (!route) {
          yield [];
          continue;
        }
        const run = (line.reset ? undefined : open.get(route)) ?? { reset: !!line.reset, changes: [] };
        open.set(route, run);
        const change = changeIn(line);
        if (change) {
          run.changes.push(change);
        } else if (line.deleted) {
          open.delete(route);
          after.delete(route);
          yield [{ route, deleted: true }];
        } else if (position) {
          open.delete(route);
          after.set(route, position);
          yield [{ route, deleted: false, ...run, position }];
        } else if (line.trouble) {
          gateways.onRetry(new Error(`${route}: ${line.trouble}`));
        }
      }
    }
  });
}

function changeIn({ sailing, booking, journey, timetable, retired }: Schemas["FeedLine"]): Change | undefined {
  if (sailing && booking) return { kind: "booking", sailing, booking };
  if (sailing && journey) return { kind: "journey", sailing, journey };
  if (sailing && timetable) return { kind: "timetable", sailing, timetable };
  if (sailing && retired) return { kind: "retired", sailing };
}
