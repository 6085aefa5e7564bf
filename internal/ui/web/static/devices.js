// @ts-check
// The person's devices: listing, linking, confirming and recovering.
import { call } from './api.js';
import { banner, fill, h, icon, named } from './dom.js';
import { keepOff, renew } from './keepoff.js';
import { onPhone } from './platform.js';
import { reviewKinds, settingsTabs } from './registry.js';
import { retire } from './retire.js';
import { changed, fromStore, store } from './store.js';
import { button, checkbox, copyBox, dialog, field, input, pasteBox, primary, qrCode, reviewCard } from './ui.js';
import { capital, count, scopeName, thisDevice } from './words.js';

/** @typedef {{device: string, name?: string, this?: boolean, linked_by?: string, retired?: boolean, confined?: boolean, new?: boolean, unreviewed?: number}} Device */

/** @returns {Device[]} */
const devices = () => store.devices;
export const isRetired = () => devices().some((d) => d.this && d.retired);
/** Reports whether this device has only the spaces that were chosen for it. */
export const isConfined = () => devices().some((d) => d.this && d.confined);
export const deviceID = (/** @type {string} */ id) => h('span.code.id', id.slice(0, 12));
export const deviceName = (/** @type {Device} */ d) => d.name || `Device ${d.device.slice(0, 12)}`;

/** A phone never asks for the code, since whoever serves the app could take it. */
export const recoveryField = (help = 'Type its groups in order, without their numbers.', more = {}) => (onPhone
  ? h('p.muted', 'If this takes your recovery code, do it on a computer. Never type the code on a phone.')
  : field('Recovery code', pasteBox('recovery', { autocapitalize: 'off', ...more }), help));

/** @param {Device} d */
function origin({ linked_by }) {
  if (!linked_by) return 'made with your recovery code';
  return `linked by ${deviceName(devices().find((d) => d.device === linked_by) ?? { device: linked_by })}`;
}

settingsTabs.push({
  key: 'devices',
  label: 'Devices',
  view: (el, signal) => fromStore(signal, devices, () => fill(el,
    h('.toolbar', h('p.muted', 'Each of these can act as you, and read all that you can in the spaces that it has.'),
      !isConfined() && h('.actions', button('Link a phone', () => linkDevice(true)), primary('Link a device', () => linkDevice(false), { drawing: 'plus' }))),
    h('ul.rows.people', devices().map(deviceRow)),
    !onPhone && h('section.card', h('h2', 'Spaces missing?'), h('p', 'Your recovery code finds your spaces, contacts and keys again, with none of your other devices online.'), button('Recover', () => findSpaces())),
    !onPhone && h('section.card', h('h2', 'Back from a trip?'), h('p', 'With your recovery code, this device gets back the spaces that were kept off it.'), button('Get spaces back', renew)))),
});

const confirm = (/** @type {Device} */ d) => button('It is mine', () => call('device/confirm', { device: d.device }).then(changed));
const retireButton = (/** @type {Device} */ d) => button(d.retired ? 'Finish retiring' : 'Retire', () => retire(d), { 'aria-label': `${d.retired ? 'Finish retiring' : 'Retire'} ${deviceName(d)}` });

/** @param {Device} d */
function deviceRow(d) {
  const rename = () => dialog({
    title: 'Name this device',
    action: 'Save',
    body: field('Name', input('name', { value: d.name }), 'Only your own devices see it.'),
    submit: ({ name }) => call('device/rename', { device: d.device, name }),
  });
  return h('li.row', icon('device'),
    h('span.what', h('strong', named(d.name || (!isConfined() ? 'Unnamed device' : d.this ? capital(thisDevice) : 'Another of your devices')), d.this && h('span.tag.note', 'This one'), d.confined && h('span.tag', 'Chosen spaces only'), d.new && h('span.tag.warn', 'New'), d.retired && h('span.tag', 'Retired')), h('small', deviceID(d.device), ' · ', named(origin(d)))),
    h('.actions', d.new && confirm(d), !d.retired && !isConfined() && button('Rename', rename, { 'aria-label': `Rename ${deviceName(d)}` }),
      !d.retired && !(onPhone && d.this) && !isConfined() && button('Keep a space off', () => keepOff(d), { 'aria-label': `Keep a space off ${d.this ? 'this device' : deviceName(d)}` }),
      !d.this && (!d.retired || d.unreviewed) && retireButton(d)));
}

reviewKinds.push({
  pick: () => devices().filter((d) => !isRetired() && (d.new || d.unreviewed)),
  card: (/** @type {Device} */ d) => (d.retired
    ? reviewCard([named(deviceName(d)), ' let people in before it was retired'], h('p', 'They keep their access until you have checked them.'), retireButton(d))
    : reviewCard(['A new device acts as you: ', named(deviceName(d))], h('p', 'It was ', named(origin(d)), '. If you do not know it, retire it now.'), retireButton(d), confirm(d))),
});

const staysBehind = () => h('p.muted', 'Synced folders and open invitations are each device’s own, and do not come along.');

/** @returns {{space: string}[]} */
const spacesForPhones = () => store.scopes.filter((/** @type {{space: string, parent?: string, public?: boolean}} */ s) => !s.parent && !s.public && !store.source_spaces.includes(s.space));

/** @param {boolean} phone */
async function linkDevice(phone) {
  const asked = await dialog({
    title: phone ? 'Link a phone' : 'Link a device',
    action: 'Continue',
    body: [
      h('p', phone ? 'Open Harborline on the phone, and choose “I use it on a computer”.' : 'Start Harborline on the new computer, and choose “I use it on another computer”.'),
      field('Its request', pasteBox('request')),
      field('What to call it', input('name')),
      phone && [h('p', 'It gets only the spaces that you choose now, and never a source’s.'), spacesForPhones().map((s) => checkbox(named(scopeName(s)), { name: s.space }))],
      !phone && !onPhone && h('details', h('summary', 'Make it independent of this one'), recoveryField('Without the code, retiring this device also retires the new one.', { required: false })),
    ],
    submit: async (values) => {
      const request = { request: values.request, name: values.name, recovery: values.recovery, spaces: spacesForPhones().map((s) => s.space).filter((space) => space in values) };
      if (phone && !request.spaces.length) throw new Error('choose at least one space');
      return { request, device: (await call('device/link', { ...request, dry_run: true })).device };
    },
  });
  const linked = asked && await dialog({
    title: ['Is ', deviceID(asked.device), ' yours?'],
    action: 'Link it',
    danger: true,
    body: h('p', 'It will read all that you can, and act as you', phone && ', in those spaces', '. Link it only if it is in front of you and shows this ID. Never link a request that someone sent you.'),
    submit: () => call('device/link', asked.request),
  });
  if (linked && phone) {
    await dialog({ title: 'Give it this answer', body: [h('p', 'Scan it with the phone, or send it there. It is of no use to any other. Keep this device online until the spaces are there.'),
      copyBox('Answer', linked.phone_link ?? linked.answer), linked.qr && h('.dense', qrCode(linked.qr, 'The answer as a QR code'))] });
  } else if (linked) await dialog({ title: 'Give it this answer', body: [h('p', 'Paste it on the new computer. It is of no use to any other. Keep this one online until your spaces are there.'), copyBox('Answer', linked.answer), staysBehind()] });
}

export const networkField = (more = {}) => field('Where the network is', Object.assign(pasteBox('way_in'), more), 'Paste any invitation from a colleague, even a used one, or a community peer’s card or address.');

/** @param {{recovery?: string, way_in?: string}} typed What the first page was given. With a code, the search starts at once. */
export async function findSpaces({ recovery: code, way_in: address = '' } = {}) {
  const looking = h('p', { hidden: true }, 'Looking for them. This can take a minute.');
  const found = await dialog({
    title: 'Recover your spaces',
    action: 'Recover',
    body: [!code && recoveryField(), networkField({ value: address, required: false }), looking],
    opened: ({ form }) => code && form.requestSubmit(),
    submit: ({ recovery = code, way_in }, closed) => {
      looking.hidden = false;
      return call('recover', { recovery, peers: way_in.trim() ? [way_in] : [] }, closed).finally(() => (looking.hidden = true));
    },
  });
  if (!found) return;
  /** @type {{spaces: {name?: string, arrived: boolean, needs_proxy?: boolean, locked?: boolean}[], others: Device[], contacts: number}} */
  const { spaces, others, contacts } = found;
  await dialog({
    title: `Found ${count(spaces.length, 'space')} and ${count(contacts, 'contact')}`,
    body: [
      spaces.length > 0 && h('ul.rows', spaces.map((s) => h('li.row', h('span.what', h('strong', named(s.name || 'A space')),
        h('small', !s.arrived ? 'Not here yet' : s.locked ? 'Opens when a colleague is next online' : 'Recovered'))))),
      spaces.some((s) => s.needs_proxy) && banner('warn', 'A source’s space needs your proxy. Quit, and run harborline recover with --source-proxy in a terminal.'),
      spaces.some((s) => !s.arrived) && banner('warn', 'Some have not arrived. Choose Recover under Settings again before you put the code away.'),
      spaces.length + others.length === 0 && banner('warn', 'This network has no trace of you. Check that you are online and that it is your network, and choose Recover under Settings again.'),
      others.length > 0 && banner('note', `You have ${count(others.length, 'other device')}. If one is lost, retire it under Settings.`),
      staysBehind(),
    ],
  });
}
