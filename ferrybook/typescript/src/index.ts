export { Client, type Search } from "./client.js";
export { Problem, RewoundError, UndecidedError } from "./errors.js";
export type { Change, Feed, Update } from "./feed.js";
export type { Config, Options, WriteOptions } from "./gateways.js";
export type { Route } from "./route.js";
export type { EndOptions, Sailing } from "./sailing.js";
export type * from "./types.js";
