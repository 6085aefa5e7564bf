// @ts-check
// Starting at login, the passphrase, and stopping.
import { call } from './api.js';
import { banner, empty, fill, h } from './dom.js';
import { onPhone } from './platform.js';
import { settingsTabs } from './registry.js';
import { passphraseFields, passphraseOf, showAlone } from './steps.js';
import { live } from './store.js';
import { button, checkbox, dialog, field, input, report, toast } from './ui.js';
import { explain, thisDevice } from './words.js';

/** @param {object} attributes */
export const autostartChoice = (attributes = {}) => !onPhone && checkbox('Start Harborline when I log in', { name: 'autostart', checked: true, ...attributes }, 'Your documents sync only while it runs.');

/**
 * Acts on that choice at the first run, which goes on even if this fails.
 * @param {Record<string, string>} values
 */
export const applyAutostart = async (values) => 'autostart' in values && call('autostart', { on: true }).catch(report);

settingsTabs.push({
  key: 'startup',
  label: 'Start-up',
  view(el, signal) {
    const reload = live({
      signal,
      when: (/** @type {{kind: string}} */ { kind }) => kind === 'missed' || kind === 'ready',
      load: () => call('stage'),
      failed: (/** @type {Error} */ error) => fill(el, banner('bad', explain(error))),
      draw: (/** @type {{autostart: boolean, protected: boolean, runs_peer: boolean}} */ standing) => {
        fill(el,
          !onPhone && h('section.card', h('h2', 'At login'), autostartBox(standing.autostart, reload)),
          h('section.card', h('h2', 'Passphrase'),
            h('p', standing.protected ? [`What Harborline keeps on ${thisDevice} is encrypted.`, !onPhone && ' Synced folders are not.'] : `There is none, so whoever takes ${thisDevice} can read your documents and act as you.`),
            button(standing.protected ? 'Change the passphrase' : 'Set a passphrase', () => changePassphrase(standing.protected))),
          !onPhone && standing.runs_peer && h('section.card', h('h2', 'Stop'), h('p', 'Closing this tab leaves Harborline running. Stopping it ends syncing', standing.protected && ' and locks this computer’s copy', '.'),
            button('Stop Harborline', stop)));
      },
    });
  },
});

/**
 * A box that acts at once. It takes one change at a time, since two could pass each other on their way.
 * @param {boolean} checked
 * @param {() => unknown} saved
 */
const autostartBox = (checked, saved) => autostartChoice({
  checked,
  onclick: (/** @type {{target: HTMLInputElement}} */ { target }) => target.ariaBusy !== 'true',
  async onchange(/** @type {{target: HTMLInputElement}} */ { target }) {
    target.ariaBusy = 'true';
    await call('autostart', { on: target.checked }).then(saved, (error) => {
      target.checked = !target.checked;
      report(error);
    });
    target.ariaBusy = 'false';
  },
});

/** @param {boolean} hasOne */
async function changePassphrase(hasOne) {
  const changed = await dialog({
    title: hasOne ? 'Change the passphrase' : 'Set a passphrase',
    action: 'Save',
    body: [hasOne && field('The present one', input('old', { type: 'password' })), passphraseFields(hasOne ? 'New passphrase (empty for none)' : 'Passphrase')],
    submit: (values) => {
      if (!hasOne && !values.passphrase) throw new Error('the passphrase is empty');
      return call('passphrase', { old: values.old, new: passphraseOf(values) });
    },
  });
  if (changed) toast('Saved. Harborline may pause while it rewrites its files.');
}

export async function stop() {
  await call('quit');
  showAlone(empty('Harborline has stopped', 'You can close this tab.'));
}
