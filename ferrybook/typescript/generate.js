// Writes src/openapi.ts from the gateway's OpenAPI document.
import { readFileSync, writeFileSync } from "node:fs";
import openapiTS, { astToString } from "openapi-typescript";

// An anyOf that only says "one of these members is required" would make its whole type `unknown`.
const document = JSON.parse(readFileSync("../api/openapi/openapi.json", "utf8"), (member, value) =>
  member === "anyOf" && value.every((option) => Object.keys(option).join() === "required") ? undefined : value,
);
writeFileSync("src/openapi.ts", astToString(await openapiTS(document, { defaultNonNullable: false })));
