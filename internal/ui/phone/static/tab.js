// @ts-check
// Starts the peer in this tab, once the app is stored for offline use and no other tab has it.
import { empty, fill, h } from './dom.js';
import { Failure } from './failure.js';

const scripts = ['/offline.js', '/peer.js'];
/** @type {{ createScriptURL(path: string): string } | undefined} */
const policy = Reflect.get(globalThis, 'trustedTypes')?.createPolicy('workers', { createScriptURL: (/** @type {string} */ path) => scripts.find((script) => script === path) });
const script = (/** @type {string} */ path) => policy?.createScriptURL(path) ?? path;

const show = (/** @type {string} */ title, /** @type {string} */ text, /** @type {Node[]} */ ...more) => fill(document.body, h('main.alone', h('', empty(title, text), more)));

/** Resolves once the service worker has the app, or has failed to get it. The app runs without one, but not offline. */
async function install() {
  if (!navigator.serviceWorker.controller) show('Getting Harborline ready', 'The first start downloads the app, which can take a few minutes.');
  const { active, installing } = await navigator.serviceWorker.register(script('/offline.js'));
  if (!active && installing) await new Promise((resolve) => (installing.onstatechange = () => ['activated', 'redundant'].includes(installing.state) && resolve(null)));
}

/** Resolves once this tab is the only one with the peer, which it stays until it is closed or another asks. */
async function becomeOwner() {
  const tabs = new BroadcastChannel('owner');
  const take = (/** @type {LockOptions} */ options) => new Promise((resolve) => navigator.locks.request('peer', options, (lock) => {
    resolve(lock);
    return lock && new Promise(() => {});
  }));
  if (!(await take({ ifAvailable: true }))) {
    show('Harborline is open in another tab', 'It runs in one tab at a time.', h('button.primary', { onclick: () => tabs.postMessage('leave') }, 'Use it here'));
    await take({});
  }
  tabs.onmessage = () => location.reload();
}

/** @returns {Promise<{ worker: Worker, stopped: AbortSignal }>} */
export async function startPeer() {
  if (!isSecureContext || !navigator.storage?.getDirectory) throw new Failure({ code: 'closed', message: 'this browser cannot keep Harborline’s files', hint: 'use an https address and a current browser' });
  await install().catch(() => {}); // Settings say so.
  await becomeOwner();
  show('Opening Harborline', 'This takes a moment.');
  const [worker, life] = [new Worker(script('/peer.js'), { type: 'module' }), new AbortController()];
  await new Promise((resolve, reject) => {
    const stop = (message = 'Harborline has stopped') => {
      worker.terminate();
      life.abort(new Failure({ code: 'closed', message, hint: 'close the app, and open it again' }));
      reject(life.signal.reason);
    };
    worker.onmessage = ({ data }) => (data.ready ? resolve(null) : stop(data.failure));
    worker.onerror = () => stop();
  });
  return { worker, stopped: life.signal };
}
