// Keeps what all pages share up to date, and redraws pages when the peer reports a change.
import { call, watch } from './api.js';

const pollEvery = 3000; // connections come and go with no event
const shortestGap = 60;

/**
 * The server's overview, and `failure` while it cannot be had.
 * @type {Record<string, any>}
 */
export const store = { me: null, scopes: [], spaces: [], problems: [], contacts: [], notices: [], set_aside: [], late_cuts: [], folders: [], devices: [], unsaved: [], source_spaces: [], light: false, failure: null };

const bus = new EventTarget();
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const announce = (event) => bus.dispatchEvent(new CustomEvent('change', { detail: event }));

/** Calls back with each event until signal ends. "overview" is a change in the store, and "ready" may stand for any change. */
export const listen = (signal, onEvent) => bus.addEventListener('change', (e) => onEvent(e.detail), { signal });

const mayBeAnything = ({ kind }) => kind === 'ready' || kind === 'missed';
const onContent = (event) => ['version', 'document', 'state', 'erased'].includes(event.kind);
export const aboutAccess = (event) => mayBeAnything(event) || ['access', 'name', 'scope_lost', 'notice'].includes(event.kind);
export const aboutErasure = (event) => mayBeAnything(event) || event.kind === 'erased';
export const aboutScope = (scope) => (event) => aboutAccess(event) || event.kind === 'in_sync' || (onContent(event) && (!scope || event.scope === scope));
export const aboutDocument = (resource) => (event) => aboutAccess(event) || event.kind === 'in_sync' || event.resource === resource || (event.kind === 'erased' && !event.resource);

/** Returns a function that runs job, never twice at once, and once more if asked meanwhile. */
export function coalesced(job, gap) {
  let running = false;
  let again = false;
  return async () => {
    again = true;
    if (running) return;
    running = true;
    try {
      while (again) {
        again = false;
        await job();
        await sleep(gap);
      }
    } finally {
      running = false;
    }
  };
}

// A redraw between the press of a button and its release would swallow the click.
let pressedAt = 0;
addEventListener('pointerdown', () => (pressedAt = Date.now()), true);
for (const type of ['click', 'pointercancel']) addEventListener(type, () => (pressedAt = 0), true);

async function released() {
  while (Date.now() - pressedAt < 1000) await sleep(30);
}

/** Loads now and after each wanted event, and draws when the answer differs. Returns the way to load again. */
export function live({ signal, when, load, draw, failed, gap = shortestGap }) {
  let shown;
  const run = coalesced(async () => {
    if (signal.aborted) return;
    let value;
    try {
      value = await load();
    } catch (error) {
      if (signal.aborted || (shown && isOutage(error))) return;
      shown = null;
      return failed(error);
    }
    await released();
    const text = JSON.stringify(value);
    if (signal.aborted || text === shown) return;
    shown = text;
    draw(value);
  }, gap);
  listen(signal, (event) => when(event) && run());
  run();
  return run;
}

/** Calls back with the names of the people in a scope's space, now and when they change. */
export const liveNames = (signal, scope, draw) => live({ signal, when: aboutAccess, gap: 1000, load: async () => (await call('graph', { scope })).names, draw, failed: () => {} });

/** Draws from the store now, and whenever the part that pick returns changes. */
export function fromStore(signal, pick, draw) {
  let shown;
  const run = () => {
    const value = pick();
    const text = JSON.stringify([value]);
    if (text === shown) return;
    shown = text;
    draw(value);
  };
  listen(signal, ({ kind }) => kind === 'overview' && run());
  run();
}

/** Reports whether an error is of the whole app, which the shell shows, and not of one page. */
export const isOutage = ({ code }) => ['closed', 'not_running', 'unauthorized'].includes(code);

/** The peer does not answer while it restarts, as it does for a new passphrase. The app that runs it knows. */
const isRestarting = () => call('stage').then(({ runs_peer }) => runs_peer, () => false);

let asked = 0;
let answered = 0;

export async function refresh() {
  const turn = ++asked;
  const change = await call('overview').then(
    (overview) => ({ ...overview, failure: null }),
    async (failure) => ({ failure: failure.code === 'not_running' && (await isRestarting()) ? { code: 'restarting' } : failure }),
  );
  if (turn < answered) return;
  answered = turn;
  update(change);
}

/** Changes the store, and redraws what depends on it. */
export function update(change) {
  Object.assign(store, change);
  announce({ kind: 'overview' });
}

/** After the user's own action: brings the store and every page up to date. */
export async function changed() {
  await refresh();
  announce({ kind: 'missed' });
}

/** Follows the peer for good. A hidden tab lets go, because a browser allows only six connections to a server. */
export async function follow() {
  const refreshSoon = coalesced(refresh, 250);
  let stream = new AbortController();
  let wake = () => {};
  document.addEventListener('visibilitychange', () => (document.hidden ? stream.abort() : wake()));
  setInterval(() => document.hidden || refreshSoon(), pollEvery);
  for (;;) {
    if (document.hidden) await new Promise((resolve) => (wake = resolve));
    stream = new AbortController();
    await watch(stream.signal, (event) => {
      announce(event);
      if (!onContent(event) || event.kind === 'document' || event.kind === 'erased') refreshSoon();
    }).catch(() => {}); // the refresh below reports why
    if (stream.signal.aborted) continue;
    refreshSoon();
    await sleep(1000);
  }
}

const ranks = ['none', 'hold', 'read', 'comment', 'write', 'admin'];
export const atLeast = (level, wanted) => ranks.indexOf(level) >= ranks.indexOf(wanted);
/** In a source's space the user acts under an alias. */
export const isMe = (id) => id === store.me.person || Boolean(store.me.aliases?.includes(id));
export const scopeOf = (id) => store.scopes.find((s) => s.scope === id) ?? guestGroupOf(id);

/** A guest's group is not among an admin's scopes. Where access to it is told, it goes by the name of its document. */
function guestGroupOf(id) {
  for (const { scope, space, level, guest_copies = [] } of store.scopes) {
    const copy = guest_copies.find(({ group }) => group === id);
    if (copy) return { scope: id, space, level, parent: scope, name: copy.path ?? 'A document that is gone', for_guest: true, original: { scope, resource: copy.original } };
  }
  return undefined;
}

export const rootOf = (space) => store.scopes.find((s) => s.space === space && !s.parent && !s.public);
export const statusOf = (space) => store.spaces.find((s) => s.space === space);

/** Public copies change only by publishing, never by typing or uploading, which would skip its checks. */
export const may = (wanted, id) => atLeast(scopeOf(id)?.public ? 'read' : scopeOf(id)?.level, wanted);

/** The scopes that the user can open, parents first. */
export const readable = () => store.scopes.filter((s) => atLeast(s.level, 'read') && !s.public);

/** A scope's ancestors from its space down, and itself. */
export function lineage(scope) {
  const parent = scope.public ? rootOf(scope.space) : scopeOf(scope.parent);
  return parent ? [...lineage(parent), scope] : [scope];
}
