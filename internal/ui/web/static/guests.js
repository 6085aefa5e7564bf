// @ts-check
// Sharing one document with one person, and telling the team that an outsider sees it.
import { call, ref } from './api.js';
import { changeDialog } from './confirmation.js';
import { withConsent } from './consent.js';
import { avatar, banner, fill, h, link, named } from './dom.js';
import { endOf, lastDayOf, peopleToPick } from './share.js';
import { aboutAccess, aboutScope, atLeast, live, may, scopeOf } from './store.js';
import { button, copyBox, dialog, field, input, pasteBox, select } from './ui.js';
import { baseName, count, docHref, lasting, levels, personName } from './words.js';

/**
 * @typedef {{scope: string, resource: string, path?: string}} Doc
 * @typedef {{group: string, person: string, name?: string, level: 'read' | 'comment' | 'write', until?: string, held_back?: boolean, behind?: boolean}} Share
 */

/** How long, in milliseconds, an admin's device may take to say that it has passed a text on. */
const passOnWait = 10_000;

/**
 * @param {Doc} doc
 * @param {{who: string, level: string, until?: string}} terms
 * @param {Share} [shown] The share that the user was told of. Their answer does not count once a colleague has ended or changed it.
 * @returns {Promise<any>}
 */
const send = (doc, terms, shown) => withConsent(async ({ confirmed, answers }) => {
  const isShown = (/** @type {Share} */ now) => now.group === shown?.group && now.level === shown.level && now.until === shown.until;
  if (shown && !(await call('shares', ref(doc))).some(isShown)) throw new Error('this share has just been ended or changed; cancel, and look at it again');
  return call('share', { doc: ref(doc), ...terms, confirmed, answers });
});

/**
 * @param {Doc} doc
 * @param {AbortSignal} erased
 */
export async function shareDocument(doc, erased) {
  /** @type {Share[]} */
  const shares = await call('shares', ref(doc));
  const who = select('who', [['', 'Choose…'], ...(await peopleToPick(scopeOf(doc.scope).space)), ['card', 'Someone new, by their card']]);
  who.required = true;
  const level = select('level', [['read', levels.read], ['comment', levels.comment], ['write', levels.write]], 'read');
  const day = input('last_day', { type: 'date', required: false });
  const more = h('.stack');
  /** @type {Share | undefined} */
  let present;
  const adjust = () => {
    const before = present;
    present = shares.findLast((share) => who.value && share.person === who.value);
    if (present || before) [level.value, day.value] = [present?.level ?? 'read', lastDayOf(present?.until)];
    fill(more, who.value === 'card' && field('Their card', pasteBox('card'), 'They find it under Contacts. Make sure that it really came from them.'),
      present && banner('note', 'They have this document already, on these terms.'));
  };
  who.onchange = adjust;
  adjust();
  const shared = await changeDialog({
    title: ['Share only ', named(baseName(doc.path))],
    action: 'Share',
    until: erased,
    body: [
      h('p', 'They get this document as it is now, and every later change. They see no other document, no earlier version and none of your comments. If they may comment, admins see what they say and can answer.'),
      field('With', who), more,
      field('Access', level, 'Changes pass between you while a device of an admin is online.'),
      field('Last day (optional)', day),
    ],
    submit: async (form) => {
      const until = form.last_day === lastDayOf(present?.until) ? present?.until : endOf(form.last_day);
      return (await send(doc, { who: form.who === 'card' ? form.card : form.who, level: form.level, until }, present)) ?? {};
    },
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
  const { for_guest, original } = scopeOf(doc.scope);
  if (original) return banner('warn', [h('strong', 'This is a guest’s copy. '), 'They see all that is here.'], original.resource && link(docHref(original), 'Open the team’s document', '.button'));
  if (for_guest) return banner('note', [h('strong', 'Shared with you. '), 'The text is kept in step with the team’s document, and all who read that see what you write.']);
  const el = h('');
  let overdue = false;
  let changedAt = Date.now();
  let timer = 0;
  const line = (/** @type {Share} */ share) => banner(share.held_back || (overdue && share.behind) ? 'warn' : 'note',
    [
      h('strong', 'Shared outside. '), named(share.name ?? 'Someone'), ` can ${{ read: 'read', comment: 'read and comment on', write: 'read and edit' }[share.level]} this document`,
      `${lasting(share.until)}.`,
      !share.held_back && may('write', doc.scope) && !may('admin', doc.scope) && (overdue && share.behind
        ? ' They still have an earlier text, with any words that were taken out since, until an admin’s device is online.'
        : ' Changes reach them only while an admin’s device is online.'),
      share.held_back && ' Its latest version is an earlier draft or may give away more than its words, so it has not been sent.',
      share.held_back && !may('admin', doc.scope) && ' An admin can send it.',
    ],
    share.held_back && may('admin', doc.scope) && button('Review', () => send(doc, { who: share.person, level: share.level, until: share.until }, share)),
    may('admin', doc.scope) && share.person && button('Stop sharing', () => stop(doc, share)));
  // No event says that a text was passed on, and an admin's device that is online says so only after a pause in the typing.
  const load = async () => {
    /** @type {Share[]} */
    const shares = await call('shares', ref(doc));
    const behind = shares.some((share) => share.behind);
    if (!behind) changedAt = Date.now();
    overdue = behind && (overdue || Date.now() - changedAt >= passOnWait);
    clearTimeout(timer);
    if (behind) timer = setTimeout(() => refresh(), passOnWait / 4);
    return [shares, overdue];
  };
  /** @type {() => Promise<void>} */
  const refresh = live({
    signal,
    when: (/** @type {{kind: string, resource?: string}} */ event) => {
      if (event.resource === doc.resource) changedAt = Date.now();
      return event.kind === 'overview' || aboutScope()(event);
    },
    gap: 500,
    load,
    draw: (/** @type {[Share[], boolean]} */ [shares]) => fill(el, shares.map(line)),
    failed: () => {}, // the page around it reports that
  });
  return el;
}

/**
 * Counts a document's readers with its guests, and lists those. It is empty if there are none.
 * @type {(signal: AbortSignal, doc: Doc) => HTMLElement}
 */
export function guestReaders(signal, doc) {
  const el = h('');
  const row = (/** @type {Share} */ share) => {
    const name = share.name ?? personName({}, share.person);
    return h('li.row', avatar(name, share.person || share.group), h('span.what', h('strong', named(name)), h('small', `Has been given this document as a guest${lasting(share.until)}.`)),
      h('span.level', levels[share.level]), h('span.end', may('admin', doc.scope) && share.person && button('Stop sharing', () => stop(doc, share))));
  };
  live({
    signal,
    when: aboutAccess,
    gap: 300,
    load: async () => {
      const shares = await call('shares', ref(doc));
      return [shares, shares.length ? (await call('graph', { scope: doc.scope })).access : []];
    },
    draw: (/** @type {[Share[], {person: string, level: string}[]]} */ [shares, team]) => {
      const readers = [...team, ...shares].filter((a) => atLeast(a.level, 'read'));
      const people = new Set(readers.map((a) => a.person).filter(Boolean));
      fill(el, shares.length > 0 && h('section.card',
        h('h2', `${count(people.size, 'person', 'people')}${readers.every((a) => a.person) ? '' : ' and a group'} can read this document`),
        h('p.muted', 'They are the team, which is listed below, and these guests.'), h('ul.rows.people', shares.map(row))));
    },
    failed: () => {}, // the page around it reports that
  });
  return el;
}
