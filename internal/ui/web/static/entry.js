// @ts-check
// Shows whatever must come before the app: the first run, the passphrase, or a source's visit.
import { startAgain } from './anew.js';
import { call, shareSession } from './api.js';
import { banner, empty, h } from './dom.js';
import { firstRun } from './firstrun.js';
import { opening } from './platform.js';
import { joinSpace } from './spaces.js';
import { showAlone, step } from './steps.js';
import { sleep } from './store.js';
import { field, input, toast } from './ui.js';
import { visitPage } from './visit.js';
import { explain } from './words.js';

/** @typedef {import('./firstrun.js').Enter} Enter */

/**
 * Resolves once the peer runs, to what should happen when the app is on the screen. For a source it never does.
 * @returns {Promise<(() => unknown) | void>}
 */
export async function enter() {
  for (;;) {
    const standing = await call('stage').catch((failure) => ({ failure }));
    if (!standing.stage) {
      showAlone(empty('Harborline cannot open', explain(standing.failure)));
      await sleep(1000);
      continue;
    }
    const next = standing.stage === 'running' ? undefined : await new Promise((done) => {
      if (standing.stage === 'vacant') firstRun(done);
      else if (standing.stage === 'visiting') visitPage();
      else startPeer(standing, done);
    });
    shareSession();
    return standing.stage === 'vacant' ? next : offerOpening;
  }
}

/** Anyone can send a link, and joining tells them who the user is. So it waits for a yes. */
function offerOpening() {
  if (opening.startsWith('hlanswer1')) toast('This phone is set up already, so it has no use for that answer.');
  else if (opening) joinSpace(opening, { ask: true });
}

/**
 * @param {{ protected: boolean, failure?: object }} standing
 * @param {Enter} done
 */
function startPeer({ protected: locked, failure }, done) {
  step({
    title: locked ? 'Unlock Harborline' : 'Harborline has stopped',
    body: [
      h('p', 'Nothing is sent or received until it runs.'),
      failure && banner('bad', explain(failure)),
      locked && field('Passphrase', input('passphrase', { type: 'password' })),
    ],
    action: locked ? 'Unlock' : 'Start',
    submit: ({ passphrase }) => call('unlock', { passphrase }).then(() => done(), (error) => {
      throw error.code === 'forbidden' ? new Error(error.message) : error; // its hint is for a new device
    }),
    below: locked && h('details', h('summary', 'I have forgotten it'), h('p.muted', 'Nobody can reset it. Your spaces are safe on their hosts.'), startAgain()),
  });
}
