// @ts-check
// A reporter's side of a source's space: the conversation, the safety code, and a new link for a lost one.
import { call } from './api.js';
import { conversation, safetyCode } from './conversation.js';
import { banner, fill, h } from './dom.js';
import { download } from './files.js';
import { expiry, showSourceLink } from './invite.js';
import { scopeTabs } from './registry.js';
import { aboutAccess, atLeast, isMe, live, store } from './store.js';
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
    body: [h('p', 'The old link stops working. Whoever uses the new one reads all that is already here, so give it only to the same source.'), expiry()],
    submit: ({ expires }) => call('source', { replace: space, expires, qr: true }),
  });
  if (invitation) await showSourceLink(invitation);
}
