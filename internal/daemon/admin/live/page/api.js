// Calls to the admin API, with the token that it asks for.

import { $ } from "./dom.js";

export class Problem extends Error {
  constructor(status, { code, detail, title }) {
    super(detail ?? title);
    Object.assign(this, { status, code });
  }
}

let asking; // the one dialog that all refused calls wait for

function askForToken(refused) {
  if (refused !== sessionStorage.token) return; // it has been changed since
  return (asking ??= new Promise((resolve) => {
    $("login-note").textContent = refused ? "That token was refused." : "It is MAYFLY_ADMIN_TOKEN, and is kept only in this tab.";
    $("login").onclose = () => {
      sessionStorage.token = $("token").value.trim();
      $("token").value = "";
      asking = undefined;
      resolve();
    };
    $("login").showModal();
  }));
}

export async function call(path, { method = "GET", body, key } = {}) {
  for (;;) {
    const { token } = sessionStorage;
    const response = await fetch(`v1/${path}`, {
      method,
      body: body && JSON.stringify(body),
      headers: { ...(token && { Authorization: `Bearer ${token}` }), ...(key && { "Idempotency-Key": key }) },
      signal: AbortSignal.timeout(12_000),
    });
    const answer = await response.json();
    if (response.ok) return answer;
    if (response.status !== 401) throw new Problem(response.status, answer);
    await askForToken(token);
  }
}

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

// every runs task again and again, one run at a time, while the page can be seen.
export async function every(ms, task, failed = () => {}) {
  for (;;) {
    const rest = sleep(ms);
    if (!document.hidden) await task().catch(failed);
    await rest;
  }
}
