import { invalid, name, query } from "./encode.js";
import { Problem, RewoundError, UndecidedError } from "./errors.js";
import type { Gateways, Options, WriteOptions } from "./gateways.js";
import { newest } from "./newest.js";
import type { Alter, Amend, Booking, Extend, Hold, Journey, Open, Place, Schemas, SeatMap, State, Trip } from "./types.js";

export interface EndOptions extends WriteOptions {
  /** Has the route refuse if anything is held or sold, and a retirement also if the sailing is the home of a sold journey. */
  ifEmpty?: boolean;
}

const condition = (options?: EndOptions) => (options?.ifEmpty ? "?if_empty=true" : "");

/** A handle on one sailing, which need not exist yet. */
export class Sailing {
  readonly #gateways: Gateways;
  readonly #path: string;

  /** @internal */
  constructor(gateways: Gateways, path: string) {
    this.#gateways = gateways;
    this.#path = path;
  }

  open(timetable: Open, options?: WriteOptions): Promise<Place> {
    return this.#gateways.write("PUT", this.#path, timetable, options);
  }

  /** Sets all of the members that are given, or none. */
  alter(change: Alter, options?: WriteOptions): Promise<Place> {
    return this.#gateways.write("PATCH", this.#path, change, options);
  }

  /** Releases every hold and refunds every sale, in one step that cannot be undone. */
  cancel(options?: EndOptions): Promise<Place> {
    return this.#gateways.write("POST", `${this.#path}/cancel${condition(options)}`, undefined, options);
  }

  /** Drops the sailing for good, with its sold bookings. Returns nothing if it is retired already, by an earlier try or by anyone. */
  async retire(options?: EndOptions): Promise<Place | undefined> {
    try {
      return await this.#gateways.write("DELETE", this.#path + condition(options), undefined, options);
    } catch (error) {
      if (error instanceof UndecidedError && error.cause instanceof Problem && error.cause.code === "sailing_retired") return;
      throw error;
    }
  }

  /** Takes all of the seats and amounts or nothing, until the hold is sold, is released or expires. */
  hold(hold: Hold, options?: WriteOptions): Promise<Booking> {
    return this.#gateways.write("POST", `${this.#path}/bookings`, hold, options);
  }

  extend(booking: string, extension: Extend = {}, options?: WriteOptions): Promise<Booking> {
    return this.#change(booking, "extend", extension, options);
  }

  /** Gets all that it asks for, or leaves the booking as it was. */
  amend(booking: string, change: Amend, options?: WriteOptions): Promise<Booking> {
    return this.#change(booking, "amend", change, options);
  }

  sell(booking: string, options?: WriteOptions): Promise<Booking> {
    return this.#change(booking, "sell", undefined, options);
  }

  release(booking: string, options?: WriteOptions): Promise<Booking> {
    return this.#change(booking, "release", undefined, options);
  }

  refund(booking: string, options?: WriteOptions): Promise<Booking> {
    return this.#change(booking, "refund", undefined, options);
  }

  /** Takes all of 2 to 8 legs or nothing. The sailing becomes the journey's home, and must be a leg's: choose the one that sails last. */
  holdJourney(trip: Trip, options?: WriteOptions): Promise<Journey> {
    return this.#gateways.write("POST", `${this.#path}/journeys`, trip, options);
  }

  /** If the journey is a change, this refunds what it replaces, but for the legs that it keeps. */
  sellJourney(journey: string, options?: WriteOptions): Promise<Journey> {
    return this.#move(journey, "sell", undefined, options);
  }

  releaseJourney(journey: string, options?: WriteOptions): Promise<Journey> {
    return this.#move(journey, "release", undefined, options);
  }

  refundJourney(journey: string, options?: WriteOptions): Promise<Journey> {
    return this.#move(journey, "refund", undefined, options);
  }

  extendJourney(journey: string, extension: Extend = {}, options?: WriteOptions): Promise<Journey> {
    return this.#move(journey, "extend", extension, options);
  }

  /** Holds a new journey that is to replace a sold one, which is untouched until the new one is sold. A leg may be `{ keep: 1 }`. */
  changeJourney(journey: string, trip: Trip, options?: WriteOptions): Promise<Journey> {
    return this.#move(journey, "change", trip, options);
  }

  /** Is `changeJourney` for one of the sailing's sold bookings, which is leg 1. */
  async changeBooking(booking: string, trip: Trip, options?: WriteOptions): Promise<Journey> {
    return this.#gateways.write("POST", `${this.#booking(booking)}/change`, trip, options);
  }

  /** Makes a leg an ordinary booking, once its home has been retired or deleted, or has forgotten it. */
  detach(booking: string, options?: WriteOptions): Promise<Booking> {
    return this.#change(booking, "detach", undefined, options);
  }

  async journey(journey: string, options?: Options): Promise<Journey> {
    return this.#gateways.read(this.#journey(journey), options);
  }

  /** Yields the journeys whose home the sailing is, newest first. */
  async *journeys(filter: { broken?: boolean; limit?: number } = {}, options?: Options): AsyncGenerator<Journey, void> {
    const broken = filter.broken ? "true" : undefined;
    let from: string | undefined;
    do {
      const page = await this.#gateways.read<Schemas["Journeys"]>(`${this.#path}/journeys${query({ ...filter, broken, from })}`, options);
      yield* page.journeys;
      from = page.next;
    } while (from);
  }

  seats(options?: Options): Promise<SeatMap> {
    return this.#gateways.read(this.#path, options);
  }

  async booking(booking: string, options?: Options): Promise<Booking> {
    return this.#gateways.read(this.#booking(booking), options);
  }

  /** Yields the bookings of every page, in a fixed order. One that matches throughout is yielded once. */
  async *bookings(filter: { state?: State; customer?: string; limit?: number } = {}, options?: Options): AsyncGenerator<Booking, void> {
    if (filter.customer === "") throw invalid("customer is empty");
    let from: string | undefined;
    do {
      const page = await this.#gateways.read<Schemas["Bookings"]>(`${this.#path}/bookings${query({ ...filter, from })}`, options);
      yield* page.bookings;
      from = page.next;
    } while (from);
  }

  /** Yields the seat map, and then its newest state after changes. It may skip or repeat one, but throws a `RewoundError` rather than go back. */
  watch(options?: Options): AsyncGenerator<SeatMap, void> {
    return this.#watch(this.#path, options);
  }

  /** Is `watch` for one booking. */
  watchBooking(booking: string, options?: Options): AsyncGenerator<Booking, void> {
    return this.#watch(this.#booking(booking), options);
  }

  #watch<T>(path: string, options: Options = {}): AsyncGenerator<T, void> {
    return newest((signal) => this.#events<T>(path, { signal }), options.signal);
  }

  #events<T>(path: string, options: Options): AsyncGenerator<T, void> {
    let lineage: string | null = null;
    return this.#gateways.persist<T>(options, async function* (send, attempt) {
      const response = await send({ method: "GET", path, headers: { Accept: "text/event-stream" } });
      for await (const lines of attempt.lines(response, "text/event-stream")) {
        lineage ??= response.headers.get("Mayfly-Lineage");
        if (lineage !== response.headers.get("Mayfly-Lineage")) throw new RewoundError();
        const last = lines.filter((line) => line.startsWith("data:")).slice(-1);
        yield last.map((line) => JSON.parse(line.slice("data:".length)));
      }
    });
  }

  async #change(booking: string, op: string, body: object | undefined, options?: WriteOptions): Promise<Booking> {
    return this.#gateways.write("POST", `${this.#booking(booking)}/${op}`, body, options);
  }

  async #move(journey: string, op: string, body: object | undefined, options?: WriteOptions): Promise<Journey> {
    return this.#gateways.write("POST", `${this.#journey(journey)}/${op}`, body, options);
  }

  #journey(journey: string): string {
    return `${this.#path}/journeys/${name(journey)}`;
  }

  #booking(booking: string): string {
    return `${this.#path}/bookings/${name(booking)}`;
  }
}
