// @ts-check
// Keeps a space off one device, as for a border crossing, and gets it back there afterwards.
import { call } from './api.js';
import { changeDialog } from './confirmation.js';
import { deviceName, findSpaces, recoveryField } from './devices.js';
import { banner, h, named } from './dom.js';
import { readable, store } from './store.js';
import { dialog, field, select } from './ui.js';
import { place, scopeName } from './words.js';

/** @typedef {import('./devices.js').Device} Device */

/** @param {Device} target */
export async function keepOff(target) {
  const spaces = readable().filter((/** @type {{ parent?: string }} */ s) => !s.parent);
  if (spaces.length === 0) throw new Error('this device has no space to keep off');
  const name = named(target.this ? 'this device' : deviceName(target));
  const asked = await dialog({
    title: ['Keep a space off ', name],
    action: 'Continue',
    body: [
      h('p', 'The device deletes its copy and the space’s synced files, and can fetch nothing more of it. It keeps your other spaces.'),
      field('Space', select('space', spaces.map((/** @type {{ scope: string }} */ s) => [s.scope, scopeName(s)]))),
      !target.this && target.linked_by !== store.me.device && recoveryField('It is needed unless this device linked that one.', { required: false }),
    ],
    submit: async (form) => {
      const request = { ...form, device: target.device };
      const review = await call('device/keep-off', { ...request, dry_run: true });
      return { request, losing: review.devices };
    },
  });
  if (!asked) return;
  const others = asked.losing.filter((/** @type {Device} */ d) => d.device !== target.device);
  const done = await changeDialog({
    title: ['Take ', named(place(asked.request.space)), ' off ', name, '?'],
    action: 'Take it off',
    danger: true,
    body: [
      others.map((/** @type {Device} */ d) => banner('warn', [named(d.this ? 'This device' : deviceName(d)), ' loses it too, because its key depends on that one’s.'])),
      h('p', 'Getting it back there takes your recovery code. Do not carry the code with you. A phone never takes the code, and must be linked afresh.'),
    ],
    submit: () => call('device/keep-off', asked.request),
  });
  if (done) await dialog({ title: 'Check before you travel', body: h('p', 'Bring the device online, and check that the space has gone from it. Afterwards, choose “Get spaces back” there.') });
}

export async function renew() {
  const old = store.me.device;
  const renewed = await dialog({
    title: 'Get spaces back',
    action: 'Take a new key',
    body: [h('p', 'This device takes a new key, and fetches the spaces that were kept off it. Its open invitations end.'), recoveryField()],
    submit: ({ recovery }) => call('device/renew', { recovery }).then(() => ({ recovery })),
  });
  if (!renewed) return;
  await findSpaces({ recovery: renewed.recovery });
  await dialog({ title: 'Now retire the old key', body: h('p', `It may have been copied. It is listed here as ${old.slice(0, 12)}.`) });
}
