// @ts-check
// Sharing one document with one person, and telling the team that an outsider sees it.
import { call, ref } from './api.js';
import { changeDialog } from './confirmation.js';
import { withConsent } from './consent.js';
import { banner, fill, h, named } from './dom.js';
import { endOf } from './share.js';
import { aboutScope, live, may, store } from './store.js';
import { button, copyBox, dialog, field, input, pasteBox, select } from './ui.js';
import { baseName, levels } from './words.js';

/**
 * @typedef {{scope: string, resource: string, path?: string}} Doc
 * @typedef {{person: string, name?: string, level: 'read' | 'write', until?: string, held?: object[]}} Share
 */

/** @type {(doc: Doc, terms: {who: string, level: string, until?: string}) => Promise<any>} */
const send = (doc, terms) => withConsent(({ confirmed }) => call('share', { doc: ref(doc), ...terms, confirmed }));

/** @param {Doc} doc */
export async function shareDocument(doc) {
  const who = select('who', [...store.contacts.map((/** @type {any} */ c) => [c.person, c.name]), ['card', 'Someone new, by their card']]);
  const more = h('.stack');
  const adjust = () => fill(more, who.value === 'card' && field('Their card', pasteBox('card'), 'They find it under Contacts. Make sure that it really came from them.'));
  who.onchange = adjust;
  adjust();
  const shared = await changeDialog({
    title: ['Share only ', named(baseName(doc.path))],
    action: 'Share',
    body: [
      h('p', 'They get this document as it is now, and every later change. They see no other document, no earlier version and none of your comments.'),
      field('With', who), more,
      field('Access', select('level', [['read', levels.read], ['write', levels.write]], 'read'), 'Changes pass between you while a device of an admin is online.'),
      field('Last day (optional)', input('last_day', { type: 'date', required: false })),
    ],
    submit: async (form) => (await send(doc, { who: form.who === 'card' ? form.card : form.who, level: form.level, until: endOf(form.last_day) })) ?? {},
  });
  if (!shared?.link) return;
  await dialog({ title: 'Shared', body: [banner('good', 'Their devices are being told.'), h('p', 'You can also send them this link, which works for nobody else.'), copyBox('Link', shared.link)] });
}

/** @type {(doc: Doc, share: Share) => Promise<unknown>} */
const stop = (doc, share) => changeDialog({
  title: ['Stop sharing with ', named(share.name ?? 'them'), '?'],
  action: 'Stop sharing',
  danger: true,
  body: h('p', 'Their devices delete the copy. What they wrote stays in the document, and what they downloaded stays with them.'),
  submit: () => call('share/end', { doc: ref(doc), who: share.person }),
});

/** @type {(signal: AbortSignal, doc: Doc) => HTMLElement} */
export function guestBanners(signal, doc) {
  const el = h('');
  const line = (/** @type {Share} */ share) => banner(share.held ? 'warn' : 'note',
    [
      h('strong', 'Shared outside. '), named(share.name ?? 'Someone'), share.level === 'write' ? ' can read and edit this document' : ' can read this document',
      share.until ? `, until ${new Date(share.until).toLocaleString()}.` : '.',
      share.held && ' Its latest version may give away more than its words, so it has not been sent.',
    ],
    share.held && button('Review', () => send(doc, { who: share.person, level: share.level, until: share.until })),
    may('admin', doc.scope) && share.person && button('Stop sharing', () => stop(doc, share)));
  live({
    signal,
    when: (/** @type {{kind: string}} */ event) => event.kind === 'overview' || aboutScope()(event),
    gap: 500,
    load: () => call('shares', ref(doc)),
    draw: (/** @type {Share[]} */ shares) => fill(el, shares.map(line)),
    failed: () => {}, // the page around it reports that
  });
  return el;
}
