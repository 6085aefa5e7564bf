// @ts-check
// Starting at login, the passphrase, and stopping.
import { call } from './api.js';
import { banner, empty, fill, h } from './dom.js';
import { settingsTabs } from './registry.js';
import { passphraseFields, passphraseOf, showAlone } from './steps.js';
import { live } from './store.js';
import { button, checkbox, dialog, field, input, report, toast } from './ui.js';
import { explain } from './words.js';

/** @param {object} attributes */
export const autostartChoice = (attributes = {}) => checkbox('Start Harborline when I log in', { name: 'autostart', checked: true, ...attributes }, 'Your documents sync only while it runs.');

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
        const onchange = (/** @type {{target: HTMLInputElement}} */ { target }) => call('autostart', { on: target.checked }).then(reload, (error) => {
          target.checked = !target.checked;
          report(error);
        });
        fill(el,
          h('section.card', h('h2', 'At login'), autostartChoice({ checked: standing.autostart, onchange })),
          h('section.card', h('h2', 'Passphrase'),
            h('p', standing.protected ? 'What Harborline keeps on this computer is encrypted. Synced folders are not.' : 'There is none, so whoever takes this computer can read your documents and act as you.'),
            button(standing.protected ? 'Change the passphrase' : 'Set a passphrase', () => changePassphrase(standing.protected))),
          standing.runs_peer && h('section.card', h('h2', 'Stop'), h('p', 'Closing this tab leaves Harborline running. Stopping it ends syncing', standing.protected && ' and locks this computer’s copy', '.'),
            button('Stop Harborline', stop)));
      },
    });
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

async function stop() {
  await call('quit');
  showAlone(empty('Harborline has stopped', 'You can close this tab.'));
}
