import { name, query } from "./encode.js";
import type { Gateways, Options } from "./gateways.js";
import { log } from "./log.js";
import { Sailing } from "./sailing.js";
import type { Entry, Listing, Schemas } from "./types.js";

/** A handle on one route: its sailings and its log. */
export class Route {
  readonly #gateways: Gateways;
  readonly #path: string;

  /** @internal */
  constructor(gateways: Gateways, path: string) {
    this.#gateways = gateways;
    this.#path = path;
  }

  sailing(sailing: string): Sailing {
    return new Sailing(this.#gateways, `${this.#path}/sailings/${name(sailing)}`);
  }

  /** Yields the sailings that are not retired, in order of name. */
  async *sailings({ from }: { from?: string } = {}, options?: Options): AsyncGenerator<Listing, void> {
    do {
      const page = await this.#gateways.read<Schemas["Sailings"]>(`${this.#path}/sailings${query({ from })}`, options);
      yield* page.sailings;
      from = page.next;
    } while (from);
  }

  /**
   * Yields the decided writes, refusals too, from an index to where the log ended when it began, or with `follow`
   * for ever. It throws a `RewoundError` after a restore or an accepted loss, unless it finds the last one.
   */
  log({ from = 1, follow = false }: { from?: number; follow?: boolean } = {}, options: Options = {}): AsyncGenerator<Entry, void> {
    return log(this.#gateways, `${this.#path}/log`, from, follow, options);
  }
}
