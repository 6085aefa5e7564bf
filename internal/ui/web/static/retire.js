// @ts-check
// Locks a lost device out, after the user has said which of the people it let in stay.
import { call } from './api.js';
import { isSettled, showPending } from './confirmation.js';
import { deviceName, recoveryField } from './devices.js';
import { banner, h, named } from './dom.js';
import { rootOf, store } from './store.js';
import { dialog, field, select, toast } from './ui.js';
import { allowance, count, grantee, list, when } from './words.js';

/**
 * @typedef {import('./devices.js').Device} Device
 * @typedef {{grant: string, level: string, person: string}} Grant
 * @typedef {{space: string, name?: string, grants: Grant[], names: Record<string, string>, lease?: {seconds: number}, stale?: boolean, record?: string}} Space
 * @typedef {{also: Device[], spaces: Space[], new_key?: boolean, pending?: string[], recovery: string, recovery_until?: string}} Retirement
 */

/** @param {Device} target */
export async function retire(target) {
  const { device } = target;
  const title = ['Retire ', named(deviceName(target)), '?'];
  const asked = await dialog({
    title,
    action: 'Continue',
    body: [
      h('p', 'It is locked out of every space, and gets nothing new. What it holds already cannot be taken back.'),
      h('p', 'Invitations and sources’ links that it made stop working if they are still unused. Nobody who has one is told, so give them new ones.'),
      target.linked_by !== store.me.device && recoveryField('It is needed unless this device linked that one.', { required: false }),
    ],
    submit: async ({ recovery }, closed) => ({ recovery, review: await call('device/retire', { device, recovery, dry_run: true }, closed) }),
  });
  if (!asked) return;
  /** @type {{recovery?: string, review: Retirement}} */
  const { recovery, review } = asked;
  const grants = review.spaces.flatMap((space) => space.grants);
  /** @type {Retirement | undefined} */
  const done = await dialog({
    title,
    action: 'Retire it',
    danger: true,
    body: [custodyWarning(review), review.also.map(alsoRetired), review.spaces.map(spaceReview), h('p.muted', 'This cannot be undone.')],
    submit: (choices) => call('device/retire', {
      device, recovery, new_key: review.new_key, reviewed: review.spaces.map((s) => s.space), keep: grants.map((g) => g.grant).filter((id) => choices[id] === 'keep'),
      keep_leases: review.spaces.map((s) => s.space).filter((id) => choices[`lease-${id}`] === 'keep'),
    }),
  });
  const everywhere = () => store.spaces.every((/** @type {{space: string, removed?: boolean}} */ s) => s.removed || (rootOf(s.space) && isSettled(s.space)));
  if (done?.pending?.length) await showPending(`It is pending in ${list(done.pending)}.`, everywhere);
  else if (done) toast(`Retired in ${count(done.spaces.length, 'space')}, with new keys.`);
}

/** @param {Retirement} review */
function custodyWarning({ recovery, recovery_until }) {
  /** @type {Record<string, string>} */
  const causes = {
    held: 'It had your recovery file.',
    moved: `It had your recovery file until ${when(recovery_until)}, and a deleted file can sometimes be read back.`,
    unknown: 'It never said whether it has your recovery file.',
  };
  return causes[recovery] && banner('warn', `${causes[recovery]} Whoever has that file can add devices as you, even after this. Then you need a new identity, and colleagues must remove this one.`);
}

/** @param {Device} d */
const alsoRetired = (d) => banner('note', d.this ? 'It linked this device, which takes a new key and carries on. Its open invitations end.' : ['It linked ', named(deviceName(d)), ', which goes with it and must be linked again.']);

/**
 * No person is kept or removed by default, since a thief may have let any of them in. Without its hosts a space would stop syncing.
 * @param {Space} space
 */
function spaceReview({ space, name = 'a space', grants, names, lease, stale }) {
  const choice = (/** @type {Grant} */ g) => {
    const control = select(g.grant, [['', 'Choose…'], ['keep', 'Keep'], ['end', 'Remove']], g.level === 'hold' ? 'keep' : '');
    const who = g.level === 'hold' ? `The host ${g.person.slice(0, 12)}` : grantee(g, store.source_spaces.includes(space) ? { ...names, [g.person]: names?.[g.person] || 'The source' } : names);
    return field(named(`${who} can ${allowance(g)}`), Object.assign(control, { required: true }));
  };
  return [
    grants.length > 0 && [h('h3', 'It let these into ', named(name)), grants.map(choice)],
    lease && field(
      named(`It let ${name} serve a removed person ${lease.seconds ? `for ${count(Math.ceil(lease.seconds / 60), 'minute')}` : 'without end'} while disconnected`),
      select(`lease-${space}`, [['end', 'Go back to one minute'], ['keep', 'Keep']], 'end'),
    ),
    stale && banner('warn', [named(name), ' is not up to date here. Anyone whom it let in since then loses access. A host that it added may stay, so check the hosts once you are up to date.']),
  ];
}
