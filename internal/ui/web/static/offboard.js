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
 * @typedef {{state: 'none' | 'possible' | 'proposed' | 'signed' | 'done', peers: number, answered: number, left: string[]}} Suspension
 * @typedef {{person: string, spaces: Part[], unseen: string[], left: boolean, suspension: Suspension}} Offboarded
 */

const isPending = (/** @type {Part} */ { confirmation }) => Boolean(confirmation?.hosts) && !confirmation?.confirmed;

/** @param {Offboarded} report */
function outcome({ left, spaces, unseen, suspension }) {
  if (left) return 'Some access is left';
  if (unseen.length > 0) return 'Some access may be left';
  if (spaces.some((part) => part.failure)) return 'Some spaces were not reached';
  return { proposed: 'A second keeper has to agree', signed: 'Not confirmed everywhere yet', done: 'They are removed' }[/** @type {string} */ (suspension.state)] ?? 'They are removed from your spaces';
}

/**
 * All that can be said of the spaces that the user is not in.
 * @param {Suspension} suspension
 */
export function describeSuspension({ state, peers, answered, left }) {
  const said = {
    none: () => banner('note', 'Spaces that you are not in were not looked at. Only the keepers of the list of members reach those.'),
    possible: () => h('p', 'They would also be suspended from every space that follows the list of members. Those whom they let in there would lose that access too, apart from a team that has another lead there.'),
    proposed: () => banner('warn', 'They keep their access in other spaces until a second keeper agrees. The other keepers are being asked.'),
    signed: () => banner('warn', `They are suspended, but that is not yet confirmed in every space. ${answered} of ${peers || 'the'} community peers have answered. It spreads by itself, and removing them again shows how far it has come.`),
    done: () => banner(left.length ? 'note' : 'good', 'They are suspended. Every community peer has confirmed it.'),
  };
  return [said[state](), left.map((text) => banner('warn', text))];
}

/**
 * @param {Offboarded} report
 * @param {string} verb
 */
function describe({ spaces, unseen, suspension }, verb) {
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
    describeSuspension(suspension),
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
    action: (shown.spaces.length > 0 || shown.suspension.state === 'possible') && 'Remove',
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
