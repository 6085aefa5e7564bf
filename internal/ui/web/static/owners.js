// @ts-check
// Who owns a space, and the three steps of changing that: propose, approve, apply.
import { call } from './api.js';
import { heldBy, isSettled, untilConfirmed } from './confirmation.js';
import { recoveryField } from './devices.js';
import { avatar, banner, fill, h, named } from './dom.js';
import { scopeTabs, settingsTabs } from './registry.js';
import { aboutAccess, isMe, live, scopeOf, store } from './store.js';
import { button, checkbox, copyBox, dialog, field, input, pasteBox, primary, select } from './ui.js';
import { count, explain, list, personName, place } from './words.js';

/**
 * @typedef {{people: string[], need: number}} Quorum
 * @typedef {{space: string, owners: string[], trustees?: Quorum, for_source?: boolean, standby?: string, contested?: boolean, names: Record<string, string>}} Ownership
 * @typedef {Ownership & {
 *   name?: string, removed?: string[], stranded?: string[], stranded_past?: string[], stranded_unseen?: boolean,
 *   unknown?: string[], awaits?: Quorum[], text?: string, shares?: {person: string, text: string}[],
 *   record?: string, ended?: unknown[], confirmation?: import('./confirmation.js').Confirmation,
 * }} Change
 */

/** The start of each key is shown too, since a member chooses their own name. */
const people = (/** @type {Ownership} */ o, /** @type {string[]} */ ids) => named(list(ids.map((id) => (o.names[id] ? `${o.names[id]} (${id.slice(0, 8)})` : personName(o.names, id)))));
const owners = (/** @type {Ownership} */ o) => o.owners.filter((id) => id !== o.standby);

/** @returns {string[][]} The ID and name of each contact. */
const contacts = () => store.contacts.map((/** @type {{person: string, name: string}} */ c) => [c.person, c.name]);

/** @param {Ownership} o */
function whoDecides(o) {
  if (o.contested) return banner('warn', 'Two changes of owners contest each other, so only those whom both name are owners. The next change needs the approval of both sides.');
  if (o.trustees) return h('p', `${o.trustees.need > 1 ? `Any ${o.trustees.need} of these trustees together` : 'Any one of these trustees'} can ${o.for_source ? 'read the space and pass it on' : 'change the owners or the trustees, and nobody else can'}: `, people(o, o.trustees.people));
  if (o.standby) return h('p', 'Trustees hold shares with which they can pass this space to a colleague.');
  return banner('note', `There are no trustees. ${o.for_source ? 'If you are gone, nobody can take this space over.' : 'More than half of the owners can change them, and if too many are gone nobody can.'}`);
}

scopeTabs.push({
  key: 'owners',
  label: 'Owners',
  shown: (scope) => scopeOf(scope)?.space === scope,
  view(el, signal, space) {
    /** @param {Ownership} o */
    function draw(o) {
      const row = (/** @type {string} */ id) => h('li.row', avatar(personName(o.names, id), id),
        h('span.what', h('strong', named(personName(o.names, id)), isMe(id) && h('span.tag', 'You')), h('small', `Key ${id.slice(0, 8)}`)),
        h('span.end', !o.for_source && button('Remove', () => removeOwner(o, id), { 'aria-label': `Remove the owner ${personName(o.names, id)}` })));
      fill(el,
        h('.toolbar', h('p.muted', 'Owners read everything in the space, and choose its hosts.'), !o.for_source && button('Add an owner', () => addOwner(o), { drawing: 'plus' })),
        h('ul.rows.people', owners(o).map(row)),
        h('section.card', h('h2', 'If an owner is gone'), whoDecides(o),
          h('.actions', button('Name trustees', () => nameTrustees(o)), !o.for_source && button('Apply approvals', apply))));
    }
    live({ signal, when: aboutAccess, gap: 300, load: () => call('owners', { scope: space }), draw, failed: (/** @type {unknown} */ error) => fill(el, banner('bad', explain(error))) });
  },
});

settingsTabs.push({
  key: 'approvals',
  label: 'Approvals',
  view: (el) => fill(el,
    h('section.card', h('h2', 'Asked to approve a change of owners?'), h('p', 'Paste the proposal that you were sent. As a trustee of a source’s space, paste your share.'), primary('Approve', approve)),
    h('section.card', h('h2', 'Have the answers come back?'), h('p', 'Paste them all to put your proposal into force, or to take over a source’s space.'), button('Apply approvals', apply))),
});

/** @returns {Promise<string[][]>} The ID and name of everyone who could be picked: members, trustees, and contacts who have never lost access here. */
async function candidates(/** @type {Ownership} */ o) {
  if (o.for_source) return contacts();
  /** @type {Record<'access' | 'in_groups' | 'grants', {person?: string, level: string, live?: boolean}[]>} */
  const { access, in_groups, grants } = await call('graph', { scope: o.space });
  const members = [...access, ...in_groups].flatMap((a) => (a.person && a.level !== 'hold' ? a.person : []));
  const outsiders = contacts().map(([id]) => id).filter((id) => !grants.some((g) => g.person === id && !g.live));
  return [[store.me.person, 'You'], ...[...new Set([...members, ...(o.trustees?.people ?? []), ...outsiders])].filter((id) => !isMe(id)).map((id) => [id, personName(o.names, id)])];
}

/** Nobody is chosen until the user has chosen. */
const newOwner = async (/** @type {Ownership} */ o, /** @type {boolean} */ required) =>
  Object.assign(select('who', [['', required ? 'Choose…' : 'Nobody'], ...(await candidates(o)).filter(([id]) => !o.owners.includes(id))]), { required });

/** @param {Ownership} o */
const addOwner = async (o) => propose(o, 'Add an owner', field('Who', await newOwner(o, true), 'Anyone else must be added under Contacts first.'), ({ who }) => ({ add: [who] }));

/**
 * @param {Ownership} o
 * @param {string} id
 */
const removeOwner = async (o, id) => propose(o, 'Remove an owner',
  field('Who takes their place', await newOwner(o, o.owners.length === 1)), ({ who }) => ({ remove: [id], add: who ? [who] : [] }));

/** @param {Ownership} o */
const nameTrustees = async (o) => propose(o, 'Name trustees', [
  h('p', 'They replace the present ones, and need not be in the space. Being a trustee shows them no document.'),
  (await candidates(o)).map(([id, name]) => checkbox(named(name), { name: id, checked: o.trustees?.people.includes(id) })),
  field('How many must agree', input('need', { type: 'number', min: 1, required: false }), 'Leave it empty for more than half.'),
], ({ need, ...picked }) => ({ trustees: { people: Object.keys(picked), need: Number(need) } }));

/** @param {Change} change */
const summary = (change) => [
  h('p', 'The owners of ', named(change.name || `a space that you are not in (${change.space.slice(0, 8)})`), change.record ? ' are now ' : ' will be ', people(change, owners(change)), '.'),
  change.removed && banner('warn', [people(change, change.removed), ` ${change.record ? 'lost' : 'will lose'} all access. Those whom they let in keep theirs.`]),
  change.stranded && banner('warn', ['Nobody else has the keys of these, so they stay locked: ', named(list(change.stranded.map(place)))]),
  change.stranded_past && banner('warn', ['In these, nobody else has the keys of what was deleted or kept back before they came, so that is lost unless the leaving owner makes this change: ', named(list(change.stranded_past.map(place)))]),
  change.stranded_unseen && banner('warn', 'Nobody else has all the keys of a group that you are not shown, so some or all of it stays locked.'),
  change.ended?.length ? h('p', `${count(change.ended.length, 'grant ends', 'grants end')} with it. Check “Who can see this” afterwards.`) : null,
  !change.record && change.unknown && banner('warn', ['Not among your contacts, so check who this is: ', people(change, change.unknown)]),
  (change.trustees || !change.for_source) && whoDecides(change),
  change.awaits?.map((q) => h('p', `It needs the approval of ${q.need} of: `, people(change, q.people))),
];

/**
 * Asks what to change, shows what that would do, and then does it.
 * @param {Ownership} o
 * @param {string} title
 * @param {unknown} body
 * @param {(form: Record<string, string>) => {add?: string[], remove?: string[], trustees?: Quorum}} wanted
 */
async function propose(o, title, body, wanted) {
  const asked = await dialog({
    title, body, action: 'Continue',
    async submit(form) {
      const request = { space: o.space, ...wanted(form) };
      return { request, change: await call('owners/propose', { ...request, dry_run: true }) };
    },
  });
  const done = asked && await dialog({
    title, action: 'Go ahead', danger: true,
    body: [summary(asked.change), recoveryField('It is your approval, if you are one of those who decide. It is not kept.', { required: false })],
    async submit({ recovery }) {
      const { add = [], trustees } = asked.request;
      const [now, offered] = await Promise.all([call('owners/propose', { ...asked.request, dry_run: true }), candidates(o)]);
      if (h('', summary(now)).textContent !== h('', summary(asked.change)).textContent || [...add, ...(trustees?.people ?? [])].some((id) => !offered.some(([other]) => other === id))) {
        throw new Error('the people of this space have changed since you were asked; cancel, and begin again');
      }
      return call('owners/propose', { ...asked.request, recovery });
    },
  });
  if (done?.record) await showApplied(done);
  else if (done) {
    await dialog({ title: 'Nothing has changed yet', body: [summary(done), copyBox('The proposal', done.text), h('p', 'Send this to them, for Settings, Approvals. Then apply their answers on this device.')] });
  }
}

/** @param {Change} change */
async function showApplied(change) {
  const [{ confirmation }, closed] = [change, new AbortController()];
  const leaving = change.removed?.some(isMe);
  const confirmed = () => Boolean(confirmation?.confirmed || (confirmation?.hosts && isSettled(change.space, leaving)));
  await dialog({
    title: 'The change is made',
    body: [
      summary(change),
      confirmation && untilConfirmed(closed.signal, confirmed, banner('warn', heldBy(confirmation)), banner('note', heldBy({ ...confirmation, confirmed: true }))),
      change.shares && h('p', 'Give each trustee their share to keep. Only their recovery code opens it, and it is not shown again.'),
      change.shares?.map(({ person, text }) => field(people(change, [person]), copyBox(`The share of ${personName(change.names, person)}`, text))),
    ],
  });
  closed.abort();
}

async function approve() {
  const asked = await dialog({
    title: 'Approve a change of owners', action: 'Continue',
    body: [
      field('The proposal, or your share', pasteBox('text')),
      field('With a share: who is to take the space over', select('heir', [['', 'It is a proposal'], ...contacts()])),
      recoveryField('It signs your approval, and is not kept.'),
    ],
    submit: async (request) => ({ request, change: await call('owners/approve', { ...request, dry_run: true }) }),
  });
  const done = asked && await dialog({
    title: 'Do you approve?', action: 'I approve', danger: true,
    body: [summary(asked.change), h('p', 'Make sure first, in person or on a call, that they really asked for it.')],
    submit: () => call('owners/approve', asked.request),
  });
  if (done) await dialog({ title: `Send this to ${done.for_source ? 'the heir' : 'whoever proposed it'}`, body: copyBox('Your approval', done.text) });
}

async function apply() {
  const done = await dialog({
    title: 'Apply approvals', action: 'Apply', danger: true,
    body: [field('All the answers', pasteBox('text', { rows: 6 })), recoveryField('It is needed only to take over a source’s space.', { required: false })],
    submit: ({ text, recovery }) => call('owners/apply', { texts: [text], recovery }),
  });
  if (done) await showApplied(done);
}
