// @ts-check
// A reporter's side of a source's space: the conversation, the safety code, and a new link for a lost one.
import { call } from './api.js';
import { conversation, safetyCode } from './conversation.js';
import { banner, fill, h } from './dom.js';
import { download } from './files.js';
import { expiry, showSourceLink } from './invite.js';
import { scopeTabs } from './registry.js';
import { aboutAccess, atLeast, isMe, live, scopeOf, store } from './store.js';
import { button, dialog } from './ui.js';
import { uploadFiles } from './uploads.js';
import { explain } from './words.js';

scopeTabs.push({
  key: 'conversation',
  label: 'Conversation',
  shown: (scope) => store.source_spaces.includes(scope),
  view(el, signal, scope) {
    const [head, body] = [h(''), h('')];
    fill(el, head, body);
    conversation(body, signal, { scope, other: 'The source', sendFiles: (files) => uploadFiles(scope, '', files.map((file) => ({ file, path: file.name }))), download });
    live({
      signal,
      when: aboutAccess,
      load: async () => (await call('graph', { scope })).access.filter((/** @type {{person: string, level: string}} */ a) => !isMe(a.person) && atLeast(a.level, 'read')),
      failed: (/** @type {Error} */ error) => fill(head, banner('bad', explain(error))),
      draw: (/** @type {{person: string}[]} */ others) => fill(head, others.length
        ? h('.toolbar', h('p.muted', 'The source knows you only as “reporter”, and can read everything in this space.'), h('.actions', others.map(({ person }) => button('Safety code', () => compare(person)))))
        : banner('note', 'No source is in this space. One who uses the link is let in while the device that made it is online.', button('Replace the link', () => replaceLink(scope)))),
    });
  },
});

/** @param {string} person */
const compare = async (person) => dialog({ title: 'Safety code with the source', body: safetyCode((await call('contact/code', { name: person })).code, 'the source') });

/** @param {string} space */
async function replaceLink(space) {
  const invitation = await dialog({
    title: 'Replace the link',
    action: 'Create a new link',
    body: [h('p', 'The old link stops working.'), expiry()],
    submit: async ({ expires }) => {
      const earlier = (await call('invitations')).filter((/** @type {{space?: string}} */ i) => i.space === space);
      if (!earlier.length) throw new Error('only the device that made the link can replace it');
      if (earlier.some((/** @type {{person?: string}} */ i) => i.person)) throw new Error('the link has been used, and a second source would read what the first had sent. Invite them to a new space');
      for (const { id, state } of earlier) if (state === 'open') await call('invitation/withdraw', { id });
      return call('source', { name: scopeOf(space).name, expires, qr: true });
    },
  });
  if (invitation) await showSourceLink(invitation);
}
