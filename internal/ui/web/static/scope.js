// The page of a space or a group.
import { accessView } from './access.js';
import { isRetired } from './devices.js';
import { empty, fill, h, link, named } from './dom.js';
import { deleteScope } from './erase.js';
import { asOf } from './freshness.js';
import { heldBackIn, heldBackWords, listing, lockedIn, lockedWords } from './listing.js';
import { scopeTabs } from './registry.js';
import { share } from './share.js';
import { syncDot } from './sidebar.js';
import { newGroup, renameScope } from './spaces.js';
import { fromStore, lineage, may, readable, scopeOf, statusOf, store } from './store.js';
import { button, primary, tabs } from './ui.js';
import { capital, count, docHref, scopeHref, scopeName, syncWords } from './words.js';

export const crumbs = (scopes) => h('nav.crumbs', { 'aria-label': 'Location' }, scopes.map((s) => (may('read', s.scope) ? link(scopeHref(s.scope), named(scopeName(s))) : h('span', named(scopeName(s))))));

/** Shows a view while the user's level on a scope stays the same, and starts it afresh when that changes. */
export function whileLevel(page, signal, id, view) {
  let turn = new AbortController();
  const within = () => readable().filter((s) => lineage(s).some((above) => above.scope === id));
  fromStore(signal, () => (may('read', id) ? scopeOf(id).level : [within(), isRetired()]), () => {
    const inside = within();
    turn.abort();
    turn = new AbortController();
    if (may('read', id)) return view(AbortSignal.any([signal, turn.signal]));
    fill(page, inside.length
      ? empty('You are in a part of this space', h('p.actions', inside.map((s) => link(scopeHref(s.scope), named(scopeName(s)), '.button'))))
      : empty('You cannot open this', isRetired() ? 'This device has been retired.' : 'Either you were removed, or it has not reached this device yet.', h('p', 'Anything that you typed and could not save is under ', link('#/review', 'To review'), '.')));
  });
}

export function scopePage(page, pageSignal, id, tab = '', ...folder) {
  const { original } = scopeOf(id) ?? {};
  if (original) return location.replace(original.resource ? docHref(original, 'access') : scopeHref(original.scope, 'access'));
  whileLevel(page, pageSignal, id, (signal) => {
    const [heading, sync, body] = [h('header.heading'), h('p.sync'), h('')];
    const added = scopeTabs.filter(({ shown }) => shown(id));
    fill(page, heading, tabs('Views', [
      [scopeHref(id), 'Documents', tab === '' || tab === 'folder'],
      ...added.map(({ key, label }) => [scopeHref(id, key), label, tab === key]),
      [scopeHref(id, 'access'), 'Who can see this', tab === 'access'],
      [scopeHref(id, 'deleted'), 'Deleted', tab === 'deleted'],
    ]), body);
    const { space } = scopeOf(id);
    fromStore(signal, () => scopeOf(id) && lineage(scopeOf(id)), (line) => {
      if (!line) return;
      const scope = line.at(-1);
      const admin = may('admin', id);
      fill(heading, h('', line.length > 1 && crumbs(line.slice(0, -1)), h('h1', named(scopeName(scope))), sync), h('.actions',
        admin && button('Rename', () => renameScope(scope)),
        admin && button('New group', () => newGroup(scope)),
        admin && button('Delete', () => deleteScope(scope)),
        !scope.public && primary('Share', () => share(scope), { drawing: 'people' })));
    });
    fromStore(signal, () => syncLine(statusOf(space), store.folders.filter((f) => f.scope === id), lockedIn(id), heldBackIn(id)), ([state, text]) => fill(sync, syncDot(state), text));
    const view = tab === 'access' ? accessView : added.find(({ key }) => key === tab)?.view;
    if (view) view(body, signal, id);
    else listing(body, signal, id, tab === 'deleted', ...folder);
  });
}

function syncLine({ state = 'offline', last_sync, reason, obstacle, unsaved_documents: unsaved } = {}, folders = [], locked, heldBack = 0) {
  const short = state === 'in sync' && (locked ? lockedWords(locked) : heldBack > 0 && heldBackWords(heldBack));
  const parts = [short || (obstacle && state === 'behind' ? capital(obstacle) : syncWords[state])];
  if (state === 'offline' || state === 'behind') parts.push(asOf({ last_sync }));
  if (state === 'behind' && reason && !obstacle) parts.push(reason);
  if (state !== 'behind' && obstacle) parts.push(obstacle);
  if (unsaved && state !== 'in sync') parts.push(`${count(unsaved, 'change')} not backed up yet`);
  for (const { dir, state: standing } of folders) parts.push(`${standing === 'paused' ? 'paused in' : 'synced with'} ${dir}`);
  return [short ? 'behind' : state, parts.join(' · ')];
}
