// openapi.ts is generated from the gateway's OpenAPI document, at every build.
import type { components } from "./openapi.js";

export type Schemas = components["schemas"];

export type Alter = Schemas["Alter"];
export type Amend = Schemas["Amend"];
export type Booking = Schemas["Booking"];
export type Code = Schemas["Code"];
export type Entry = Schemas["Entry"];
export type Extend = Schemas["Extend"];
export type Hold = Schemas["Hold"];
export type Journey = Schemas["Journey"];
export type Leg = Schemas["Leg"];
export type Listing = Schemas["Sailings"]["sailings"][number];
export type Offer = Schemas["Availability"]["sailings"][number];
export type Open = Schemas["Open"];
export type Place = Schemas["Place"];
export type Reason = Schemas["Reason"];
export type SeatMap = Schemas["SeatMap"];
export type State = Schemas["State"];
export type Timetable = Schemas["Timetable"];
export type Trip = Schemas["Trip"];
export type Wish = Schemas["Wish"];
