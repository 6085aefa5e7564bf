// @ts-check
// Decides which tab runs the peer. A tab hands over only once it has nothing to lose, or the user insists in the one that is in front.
import { empty, fill, h } from './dom.js';

/** @typedef {'asking' | 'leave' | 'leave now' | 'busy'} Message */

const [lookEvery, answerPatience] = [300, 5000];
const tabs = new BroadcastChannel('owner');
const say = (/** @type {Message} */ message) => tabs.postMessage(message);

export const show = (/** @type {string} */ title, /** @type {string} */ text, /** @type {unknown[]} */ ...more) => fill(document.body, h('main.alone', h('', empty(title, text), more)));

let leaving = false;
// A question would go unseen in a tab that is behind. This listener comes before those that ask one.
addEventListener('beforeunload', (event) => leaving && event.stopImmediatePropagation(), true);

/** @param {MessageEvent<Message>} event */
function handOver({ data }) {
  if (leaving || (data !== 'leave' && data !== 'leave now')) return;
  // Whatever would ask before the tab closes also holds up a hand-over.
  leaving = data === 'leave now' || dispatchEvent(new Event('beforeunload', { cancelable: true }));
  if (leaving) location.reload();
  else say('busy');
}

/** Resolves to whether this tab has the lock, which it then keeps for good. */
const take = (/** @type {LockOptions} */ options) => new Promise((resolve) => navigator.locks.request('peer', options, (lock) => {
  resolve(Boolean(lock));
  return lock && new Promise(() => {});
}).catch(() => resolve(false)));

/** Resolves once this tab is the only one with the peer, which it stays until it is closed or another asks. */
export async function becomeOwner() {
  /** @type {{ since: number, busy: boolean, stop: AbortController } | undefined} Only the tab that asked last is in line for the lock. */
  let request;
  let [owner, shown] = [false, ''];
  const ask = async () => {
    request?.stop.abort();
    request = { since: Date.now(), busy: false, stop: new AbortController() };
    say('asking');
    if (await take({ signal: request.stop.signal })) owner = true;
  };
  const giveUp = () => (request = void request?.stop.abort());
  tabs.onmessage = (/** @type {MessageEvent<Message>} */ { data }) => {
    if (data === 'asking') giveUp();
    else if (data === 'busy' && request) request.busy = true;
  };
  document.addEventListener('visibilitychange', () => document.hidden && giveUp());

  const standing = () => {
    if (!request) return { text: 'It runs in one tab at a time.', choice: h('button.primary', { onclick: ask }, 'Use it here') };
    if (request.busy) return { text: 'That tab has an upload, or words that are not sent or saved. Wait, or go back to it.', choice: h('button.danger', { onclick: () => say('leave now') }, 'Lose them, and use it here') };
    return { text: Date.now() - request.since < answerPatience ? 'Asking that tab…' : 'That tab does not answer. Close it, or go back to it.' };
  };
  while (!owner && !(await take({ ifAvailable: true }))) {
    const { text, choice } = standing();
    if (text !== shown) show('Harborline is open in another tab', (shown = text), choice);
    if (request && !owner && Date.now() - request.since >= lookEvery) say('leave'); // by when the others have left the line
    await new Promise((resume) => setTimeout(resume, lookEvery));
  }
  tabs.onmessage = handOver;
}
