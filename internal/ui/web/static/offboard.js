// @ts-check
// Removes a person from every space at once, and says what is left.
import { call } from './api.js';
import { heldBy, isSettled, showPending } from './confirmation.js';
import { banner, fill, h, named } from './dom.js';
import { latestAnswer } from './latest.js';
import { checkbox, dialog } from './ui.js';
import { explain, list, personName } from './words.js';

/**
 * @typedef {{
 *   space: string, name: string, digest?: string, lost?: string[], invitees?: string[], remaining?: {why: string, cut_by?: string[]}[],
 *   names: Record<string, string>, trustee?: boolean, failure?: string, confirmation?: import('./confirmation.js').Confirmation,
 * }} Part
 * @typedef {{person: string, spaces: Part[], unseen: string[], left: boolean}} Offboarded
 */

const isPending = (/** @type {Part} */ { confirmation }) => Boolean(confirmation?.hosts) && !confirmation?.confirmed;

/** @param {Offboarded} report */
function outcome({ left, spaces, unseen }) {
  if (left) return 'Some access is left';
  if (unseen.length > 0) return 'Some access may be left';
  return spaces.some((part) => part.failure) ? 'Some spaces were not reached' : 'They are removed';
}

/**
 * @param {Offboarded} report
 * @param {string} verb
 */
function describe({ spaces, unseen }, verb) {
  const row = (/** @type {Part} */ part) => {
    const names = (/** @type {string[]} */ ids) => named(list(ids.map((id) => personName(part.names, id))));
    return h('section', h('h3', named(part.name)),
      part.lost?.length ? h('p', `${verb} access: `, names(part.lost), '. ', part.confirmation && !isPending(part) && heldBy(part.confirmation)) : null,
      part.remaining?.map((route) => banner('warn', ['They keep access: ', named(route.why), '. ', route.cut_by && ['That can be ended by ', names(route.cut_by), '.']])),
      part.trustee && banner('warn', 'They are still a trustee. Change that under Owners.'),
      part.failure && banner('bad', `Not finished. ${explain({ message: part.failure })}`));
  };
  return [
    spaces.length ? spaces.map(row) : h('p', 'They are in none of your spaces.'),
    unseen.length > 0 && banner('note', ['Only an admin can tell whether they are in a closed group of ', named(list(unseen)), '.']),
    h('p.muted', 'Spaces that you are not in were not looked at.'),
  ];
}

/**
 * @param {string} who
 * @param {string} name
 */
export async function offboard(who, name) {
  /** @type {Offboarded} */
  let shown = await call('offboard', { who, dry_run: true });
  let request = { who, keep_invitees: false };
  /** @type {HTMLButtonElement} */
  let confirm;
  const effect = h('.stack', { role: 'status' }, describe(shown, 'Would lose'));
  const show = latestAnswer(effect);

  /** Nothing can be confirmed until the list is that of the present choice. */
  function onchange(/** @type {{target: HTMLInputElement}} */ { target }) {
    request = { who, keep_invitees: target.checked };
    confirm.disabled = true;
    show(() => call('offboard', { ...request, dry_run: true }), (answer) => {
      shown = answer;
      fill(effect, describe(shown, 'Would lose'));
      confirm.disabled = false;
    });
  }

  const done = await dialog({
    title: ['Remove ', named(name), ' from everything?'],
    action: shown.spaces.length > 0 && 'Remove',
    danger: true,
    body: [effect, shown.spaces.some((part) => part.invitees?.length) && checkbox('Let the people whom they invited stay', { onchange })],
    opened: (parts) => (confirm = parts.confirm),
    submit: () => call('offboard', { ...request, expect: Object.fromEntries(shown.spaces.map((part) => [part.space, part.digest ?? ''])) }),
  });
  if (!done) return;
  /** @type {Part[]} */
  const pending = done.spaces.filter(isPending);
  if (pending.length > 0) await showPending(`It is pending in ${list(pending.map((part) => part.name))}.`, () => pending.every((part) => isSettled(part.space)), describe(done, 'Losing'));
  else await dialog({ title: outcome(done), body: describe(done, 'Lost') });
}
