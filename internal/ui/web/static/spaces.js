// Making, joining and renaming spaces and groups.
import { call } from './api.js';
import { h } from './dom.js';
import { readable, rootOf, store } from './store.js';
import { checkbox, dialog, field, input, pasteBox, report, toast } from './ui.js';
import { scopeHref, scopeName, thisDevice } from './words.js';

export const offlineCost = 'Someone whom you remove can go on getting documents for that long, from any colleague or host that has not heard of it. '
  + 'That includes a seized laptop, and a removal that is made abroad does not reach a room with no internet.';

export async function newSpace() {
  const made = await dialog({
    title: 'New space',
    action: 'Create space',
    body: [
      field('Name', input('name'), 'A space is for a newsroom, a desk or one story. Only you can see it until you share it.'),
      checkbox('Keep syncing through an internet shutdown, for 14 days', { name: 'prepare' }, `It cannot be chosen once the internet has gone. ${offlineCost}`),
      h('details', h('summary', 'Storage'), checkbox('Keep it only on members’ devices', { name: 'no_hosts' },
        'Normally a few always-on hosts keep an encrypted copy, which they cannot read. Without them, changes travel only while two members are online together.')),
    ],
    async submit({ name, no_hosts, prepare }, closed) {
      const space = await call('space', { name, no_hosts: Boolean(no_hosts) }, closed);
      // The space has been made whatever this says.
      if (prepare && !no_hosts) await call('offline/prepare', { space: space.space, accept_cost: true }).catch(report);
      return space;
    },
  });
  if (made) location.hash = scopeHref(rootOf(made.space).scope);
}

export async function newGroup(parent) {
  const made = await dialog({
    title: `New group in ${scopeName(parent)}`,
    action: 'Create group',
    body: field('Name', input('name', { pattern: '[^\\/:]+', title: 'A name has no / or :' }),
      'A group has its own documents and its own members. Being in the space does not open it, but the space’s owners and admins can always read it. A determined member of the space could work out who is in it. If that matters, make a new space instead.'),
    submit: ({ name }) => call('group', { scope: `${parent.scope}/${name}` }),
  });
  if (made) location.hash = scopeHref(made.scope);
}

export const renameScope = (scope) => dialog({
  title: `Rename ${scopeName(scope)}`,
  action: 'Rename',
  body: field('Name', input('name', { value: scope.name }), 'Everyone in it sees the new name.'),
  submit: ({ name }) => call('rename', { scope: scope.scope, name }),
});

/** Given a link, it starts at once, unless it is to ask. */
export async function joinSpace(given = '', { ask = false } = {}) {
  const joined = await dialog({
    title: given && !ask ? 'Accepting your invitation' : 'Join with a link',
    action: 'Join',
    body: field('Link', Object.assign(pasteBox('link'), { value: given }), 'Paste the invitation or link that a colleague sent you.'),
    opened: ({ form }) => given && !ask && form.requestSubmit(),
    submit: ({ link }, closed) => call('join', { link }, closed),
  });
  if (joined) showJoined(joined);
}

export function showJoined({ space, waiting, cooperative }) {
  const first = readable().find((s) => s.space === space);
  if (cooperative) location.hash = '#/members';
  else if (first) location.hash = scopeHref(first.scope);
  else if (waiting && !store.attached) toast(`Not sent yet, since ${thisDevice} is offline. Keep Harborline open once it is online.`);
  else toast(waiting ? 'Accepted. The space appears here once the person who invited you is online.' : 'Accepted. The space is on its way.');
}
