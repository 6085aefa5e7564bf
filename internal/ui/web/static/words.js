// The newsroom's words for the peer's terms, and the app's addresses.
import { onPhone } from './platform.js';
import { withoutCommands } from './advice.js';
import { fill, h, icon } from './dom.js';
import { isMe, lineage, scopeOf, statusOf, store } from './store.js';

export const thisDevice = onPhone ? 'this phone' : 'this computer';
export const count = (n, one, many = one + 's') => `${n.toLocaleString('en')} ${n === 1 ? one : many}`;
export const list = (items, type = 'conjunction') => new Intl.ListFormat('en', { type }).format(items);
export const baseName = (path) => path.slice(path.lastIndexOf('/') + 1);
export const folderOf = (path) => path.slice(0, path.lastIndexOf('/') + 1);

export function size(bytes) {
  const unit = Math.min(3, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return unit ? `${Number((bytes / 1000 ** unit).toPrecision(3))} ${['kB', 'MB', 'GB'][unit - 1]}` : count(bytes, 'byte');
}

/** @type {(time?: string, toTheSecond?: boolean) => string} */
export function when(time, toTheSecond = false) {
  if (!time) return '';
  const [date, now] = [new Date(time), new Date()];
  const clock = date.toLocaleTimeString([], { timeStyle: toTheSecond ? 'medium' : 'short' });
  if (date.toDateString() === now.toDateString()) return 'today, ' + clock;
  const year = date.getFullYear() === now.getFullYear() ? undefined : 'numeric';
  return date.toLocaleDateString([], { day: 'numeric', month: 'short', year }) + ', ' + clock;
}

/**
 * Says when access ends, after a space, or nothing if it does not. The midnight that ends a day goes by that day.
 * @type {(end?: string) => string}
 */
export function lasting(end) {
  if (!end) return '';
  const [date, lastMoment] = [new Date(end), new Date(Date.parse(end) - 1)];
  return date.getDate() === lastMoment.getDate()
    ? ` until ${date.toLocaleString([], { dateStyle: 'long', timeStyle: 'short' })}` : ` until the end of ${lastMoment.toLocaleDateString([], { dateStyle: 'long' })}`;
}

/** A guest's group goes by the one document that it holds. */
const guestName = (scope) => scope.for_guest && !scope.original && (scope.guest_title ? `Shared: ${scope.guest_title.replace(/\.(md|markdown|txt)$/i, '')}` : 'Shared with you');
export const scopeName = (scope) => (scope.public ? 'Published' : guestName(scope) || scope.name || (scope.parent ? 'A closed group' : 'Unnamed space'));
export const place = (id) => (scopeOf(id) ? lineage(scopeOf(id)).map(scopeName).join(' / ') : 'a space that is no longer here');

export function personName(names, id) {
  return names?.[id] || store.contacts.find((c) => c.person === id)?.name || `Unnamed person ${id.slice(0, 6)}`;
}

/** A person's name in a sentence about them. */
export const someone = (names, id) => (isMe(id) ? 'you' : personName(names, id));
export const capital = (text) => text.charAt(0).toUpperCase() + text.slice(1);
/** The same at the start of a sentence. A name keeps its spelling, since “carl” and “Carl” may be two people. */
export const subject = (names, id) => (isMe(id) ? 'You' : personName(names, id));

export const levels = { read: 'Can read', comment: 'Can comment', write: 'Can edit', admin: 'Admin' };
const verbs = { hold: 'store', read: 'read', comment: 'comment on', write: 'edit', admin: 'run' };

export const audience = (grant, names) => (grant.group ? `everyone in ${grant.group === 'closed' ? 'a closed group' : place(grant.group)}` : someone(names, grant.person));
export const grantee = (grant, names) => (grant.level === 'hold' ? 'A host' : grant.group ? capital(audience(grant)) : subject(names, grant.person));
export const allowance = (grant) => `${verbs[grant.level]} ${place(grant.scope)}${grant.can_share ? ' and invite others' : ''}${lasting(grant.until)}`;
export const grantSentence = (grant, names) => `${subject(names, grant.issuer)} let ${audience(grant, names)} ${allowance(grant)}${grant.team ? `, as one of the team ${names[grant.team] || grant.team.slice(0, 12)}` : ''}.`;

const states = {
  unsent: ['warn', 'Not saved', 'What you typed is only in this tab.'],
  pending: ['device', 'Saving…', 'Not yet on this device’s disk.'],
  joining: ['people', 'Combining…', 'Colleagues’ changes are being combined. Other readers may still get one side’s text.'],
  local: ['device', 'Not backed up yet', 'No host or other writer has confirmed a copy. Colleagues may be reading it already.'],
  isolated: ['device', 'On this device only', 'It is sent as soon as there is a connection.'],
  saved: ['check', 'Saved', 'On this device and at least one other.'],
  replicated: ['checks', 'Saved on all hosts', 'On this device and on the space’s hosts.'],
};

/** Reports whether this device has been out of everyone's reach since something was written. Otherwise a reader may have fetched it. Any listed peer but a host is connected. */
function isIsolated({ scope, written }) {
  const status = statusOf(scopeOf(scope)?.space);
  return status?.state === 'offline' && status.peers.every((peer) => peer.host) && Date.parse(written) >= (Date.parse(status.last_sync) || 0);
}

/** @type {(state: string, of?: { scope?: string, written?: string }) => HTMLElement} */
export function stateChip(state, { scope, written } = {}) {
  return drawChip(h('span.state.' + state, { 'data-state': state, 'data-scope': scope, 'data-written': written }));
}

function drawChip(chip) {
  const [drawing, label, help] = states[chip.dataset.state === 'local' && isIsolated(chip.dataset) ? 'isolated' : chip.dataset.state];
  if (chip.title !== help) fill(Object.assign(chip, { title: help }), icon(drawing), h('span', label));
  return chip;
}

/** Shows a state as the only child of an element. */
export function showChip(el, state, of) {
  const shown = el.firstElementChild?.dataset;
  if (shown?.state !== state || (state === 'local' && shown.written !== of.written)) fill(el, stateChip(state, of));
}

/** Connections come and go with no change to a document. */
export const redrawChips = () => document.querySelectorAll('.state.local').forEach(drawChip);

export const syncWords = { 'in sync': 'Up to date', comparing: 'Checking for changes', behind: 'Not up to date', offline: 'Offline' };

const plainErrors = {
  no_key: 'This is here but still locked. It opens as soon as a colleague who can read it is online.',
  damaged: 'Part of this is damaged on this device. A good copy is being fetched.',
  restarting: 'Harborline is restarting, and is back in a moment.',
  not_running: 'Harborline is not running on this device. Start it again.',
};

/** The peer's refusals for want of a level, which all end by pointing to an admin. Any other refusal has a cause of its own. */
const lacksLevel = ({ code, hint = '' }) => code === 'forbidden' && /an admin can grant it|lists the admins, who can/.test(hint);

/** Pages name things by ID, and the peer repeats what it was given. */
const withoutIDs = (text) => text.replace(/"[0-9a-f]{32,}(:[0-9a-f]*)?(\.\.\.|…)"|"[0-9a-f]{32,}:[0-9a-f]{32,}"/g, 'that document').replace(/\b[0-9a-f]{32,}\b/g, (id) => (scopeOf(id) ? place(id) : id.slice(0, 8)));

/** A phone's files are in the browser's storage, where nobody can open them. */
const withoutPaths = (text) => (onPhone ? text.replace(/(?<=^|\s)\/home\b[\w/.-]*(?<!\.)/g, 'this phone’s storage').replaceAll('this computer', thisDevice) : text);

/** An error's cause and next step, as sentences. */
export function explain(error) {
  if (lacksLevel(error)) return 'You do not have permission to do this here. An admin of the space can give it to you.';
  const sentence = (text) => text && capital(withoutPaths(withoutIDs(text))).replace(/`([^`]*)`/g, '“$1”').replace(/\.?$/, '.');
  const parts = [withoutCommands(error.message ?? '', false), withoutCommands(error.hint ?? '', true)];
  return plainErrors[error.code] ?? [...parts.map(({ rest }) => sentence(rest)), ...new Set(parts.flatMap(({ advice }) => advice))].filter(Boolean).join(' ');
}

// Addresses hold IDs and never names, because browsers keep them in their history.
export const scopeHref = (scope, tab = '') => `#/in/${scope}${tab && '/' + tab}`;
export const docHref = ({ scope, resource }, ...more) => ['#/doc', scope, resource, ...more].join('/');

/** A folder's address names a document in it and a depth. This remembers the folder, should that document go. */
export const foldersByHref = new Map();

export function folderHref(doc, folder = folderOf(doc.path)) {
  if (!folder) return scopeHref(doc.scope);
  const href = scopeHref(doc.scope, `folder/${doc.resource}/${folder.split('/').length - 1}`);
  foldersByHref.set(href, folder);
  return href;
}
