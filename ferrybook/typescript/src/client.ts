import { name, query } from "./encode.js";
import { type Feed, follow, type Update } from "./feed.js";
import { type Config, Gateways, type Options } from "./gateways.js";
import { Route } from "./route.js";
import type { Offer, Schemas } from "./types.js";

export interface Search {
  /** Up to 100. */
  routes: string[];
  /** They depart from `from` up to but not at `to`, in Unix milliseconds. */
  from?: number;
  to?: number;
  /** They have so many seats, and so much of each pool, free. */
  count?: number;
  take?: Schemas["Take"];
}

/**
 * Books seats through Ferrybook's gateways. It gives every write an idempotency key, and repeats it with that key, at
 * one gateway after another, until the answer is decided. A write that returns took effect, once. One that throws
 * an `UndecidedError` may have. One that throws anything else did not.
 */
export class Client {
  readonly #gateways: Gateways;

  constructor(config: Config) {
    this.#gateways = new Gateways(config);
  }

  route(route: string): Route {
    return new Route(this.#gateways, `/v1/routes/${name(route)}`);
  }

  /** Returns all the pages of a search. Some or all of the sailings of the `unavailable` routes are missing. */
  async search({ routes, from, to, count, take = {} }: Search, options?: Options): Promise<{ sailings: Offer[]; unavailable: string[] }> {
    const amounts = Object.entries(take).map(([pool, amount]) => `${name(pool)}:${amount}`);
    const sailings: Offer[] = [];
    const unavailable = new Set<string>();
    for (const batch of batches(routes.map(name))) {
      const wanted = { routes: batch.join(), from, to, count, take: amounts.join() || undefined };
      let cursor: string | undefined;
      do {
        const page = await this.#gateways.read<Schemas["Availability"]>("/v1/availability" + query({ ...wanted, cursor }), options);
        sailings.push(...page.sailings);
        page.unavailable?.forEach((route) => unavailable.add(route));
        cursor = page.next;
      } while (cursor);
    }
    sailings.sort((a, b) => (a.departs_at ?? Number.MAX_VALUE) - (b.departs_at ?? Number.MAX_VALUE));
    return { sailings, unavailable: [...unavailable].sort() };
  }

  /**
   * Yields the updates of every route, and goes on at another gateway when one fails or falls silent. It throws at a
   * refusal, or when no gateway has served it for the client's patience. A slow caller only falls behind.
   */
  follow(from: Feed = {}, options: Options = {}): AsyncGenerator<Update, void> {
    return follow(this.#gateways, from, options);
  }
}

/** Returns the routes in order, and in two halves if their names would not leave enough of a request's 8 KiB. */
function batches(names: string[]): string[][] {
  const routes = [...new Set(names)].sort();
  return routes.join().length > 4096 ? [routes.splice(0, routes.length / 2), routes] : [routes];
}
