// @ts-check
// Starts the peer in this tab, once the app is stored for offline use and no other tab has it.
import { Failure } from './failure.js';
import { becomeOwner, show } from './owner.js';

const scripts = ['/offline.js', '/peer.js'];
/** @type {{ createScriptURL(path: string): string } | undefined} */
const policy = Reflect.get(globalThis, 'trustedTypes')?.createPolicy('workers', { createScriptURL: (/** @type {string} */ path) => scripts.find((script) => script === path) });
const script = (/** @type {string} */ path) => policy?.createScriptURL(path) ?? path;

/** Resolves once the service worker has the app, or has failed to get it. The app runs without one, but not offline. */
async function install() {
  if (navigator.serviceWorker.controller) return;
  show('Getting Harborline ready', 'The first start downloads the app, which can take a few minutes.');
  if ((await navigator.serviceWorker.getRegistration())?.active) return;
  const { installing } = await navigator.serviceWorker.register(script('/offline.js'));
  if (installing) await new Promise((resolve) => (installing.onstatechange = () => ['activated', 'redundant'].includes(installing.state) && resolve(null)));
}

/** @returns {Promise<{ worker: Worker, stopped: AbortSignal }>} */
export async function startPeer() {
  if (!isSecureContext || !navigator.storage?.getDirectory) throw new Failure({ code: 'closed', message: 'this browser cannot keep Harborline’s files', hint: 'use an https address and a current browser' });
  await install().catch(() => {}); // Settings say so.
  navigator.serviceWorker?.ready.then((installed) => installed.update()).catch(() => {}); // This can stall, so nothing waits for it.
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
