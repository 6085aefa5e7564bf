// @ts-check
// The first run of someone who has an identity already: links this device, or recovers with the code.
import { call } from './api.js';
import { deviceID, findSpaces, networkField, recoveryField } from './devices.js';
import { h } from './dom.js';
import { onPhone } from './platform.js';
import { applyAutostart, autostartChoice } from './startup.js';
import { passphraseFields, passphraseOf, step } from './steps.js';
import { copyBox, field, pasteBox, toast } from './ui.js';
import { thisDevice } from './words.js';

/** @typedef {import('./firstrun.js').Enter} Enter */

/**
 * @param {Enter} done
 * @param {() => unknown} back
 * @param {string} answer The one in the link that opened the app.
 */
export async function linkThisDevice(done, back, answer = '') {
  const { device, request } = await call('setup/request');
  step({
    title: `Link ${thisDevice}`,
    body: [
      h('p', onPhone ? 'On your computer, open Settings and choose “Link a phone”.' : 'On your other computer, open Settings and choose “Link a device”.', ' Give it this request, and check that it shows the ID ', deviceID(device), '.'),
      copyBox('Request', request),
      field('The answer from your other computer', Object.assign(pasteBox('answer'), { value: answer })),
      passphraseFields(),
      autostartChoice(),
    ],
    action: 'Link',
    back,
    submit: async (values) => {
      await call('setup/link', { answer: values.answer, passphrase: passphraseOf(values) });
      await applyAutostart(values);
      done(() => toast('Linked. Keep your other computer online until your spaces are here.'));
    },
  });
}

/**
 * @param {Enter} done
 * @param {() => unknown} back
 */
export function recoverHere(done, back) {
  step({
    title: 'Get your spaces back',
    body: [
      recoveryField(),
      networkField(),
      passphraseFields(),
      autostartChoice(),
    ],
    action: 'Recover',
    back,
    submit: async (values) => {
      await call('setup/recover', { recovery: values.recovery, way_in: values.way_in, passphrase: passphraseOf(values) });
      await applyAutostart(values);
      done(() => findSpaces(values));
    },
  });
}
