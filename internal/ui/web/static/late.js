// @ts-check
// An admin's review of removals that were made on a device which has lost access.
import { call } from './api.js';
import { changeDialog } from './confirmation.js';
import { h, named } from './dom.js';
import { changed } from './store.js';
import { button, primary, toast } from './ui.js';
import { allowance, count, grantee, personName, place } from './words.js';

/**
 * @typedef {{person?: string, group?: string, scope: string, level: string, can_share?: boolean}} Grant
 * @typedef {{space: string, record: string, held?: boolean, by: string, grants: Grant[], also?: string[], names: Record<string, string>}} LateCut
 */

/** @param {LateCut} cut */
export function lateCutCard({ space, record, held, by, grants, also = [], names }) {
  const at = named(place(space));
  const sentence = (/** @type {Grant} */ grant) => `${grantee(grant, names)} can ${allowance(grant)}`;
  const listed = () => h('ul', grants.map((grant) => h('li', sentence(grant))), also.map((text) => h('li', `It would also ${text}`)));
  const reject = async () => {
    const { skipped } = await call('late/review', { space, record, accept: false });
    await changed();
    toast(skipped.length ? `${count(skipped.length, 'permission')} can be restored only by an owner.` : held ? 'Ignored. Nobody loses access.' : 'Access restored.');
  };
  const accept = () => changeDialog({
    title: 'Agree to this removal?',
    action: 'Agree',
    danger: true,
    body: [h('p', 'These end, and the devices concerned delete their copies:'), listed()],
    submit: () => call('late/review', { space, record, accept: true }),
  });
  return h('section.card.review',
    h('', h('h2', named(personName(names, by)), held ? ' tried to change who has access, from a device that had lost access' : ' removed others, from a device that has since lost access'),
      held
        ? h('p', 'It has had no effect in ', at, ', and may have been done in spite. It would end:')
        : h('p', 'It took effect in ', at, '. It may be from before the device lost access, or have been done in spite. Nothing has been deleted. Restoring gives back, in your name:'),
      listed()),
    h('.actions', also.length === 0 && button('Agree to it', accept), primary(held ? 'Ignore it' : 'Restore their access', reject)));
}
