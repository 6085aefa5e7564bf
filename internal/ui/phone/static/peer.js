// @ts-check
// The worker that runs the peer. It gives the Go program what a system would: files, sockets and a sandbox.
import './wasm_exec.js';
import { openDisk } from './disk.js';
import { openSocket } from './socket.js';

/** Modules are stored compressed, so that any web server sends, and the phone keeps, a fifth of their size. */
async function compile(/** @type {string} */ path) {
  const { body } = await fetch(path);
  return WebAssembly.compileStreaming(new Response(body?.pipeThrough(new DecompressionStream('gzip')), { headers: { 'Content-Type': 'application/wasm' } }));
}

/** @type {Promise<WebAssembly.Module> | undefined} */
let parsers;

/**
 * Does one job of package sandbox in a worker that is then thrown away.
 * @param {Omit<import('./confined.js').Job, 'module'> & { time: number }} job
 * @param {AbortSignal} signal
 * @returns {Promise<import('./confined.js').Outcome>}
 */
async function runConfined(job, signal) {
  const module = await (parsers ??= compile('/parsers.wasmz')).catch((error) => {
    parsers = undefined;
    throw error;
  });
  signal.throwIfAborted();
  const worker = new Worker('/confined.js', { type: 'module' });
  return new Promise((resolve, reject) => {
    worker.onmessage = ({ data }) => (data.end ? resolve(data) : setTimeout(resolve, job.time, { end: 'time' }));
    worker.onerror = signal.onabort = () => reject(new Error('the job was stopped'));
    worker.postMessage({ ...job, module }, [job.input.buffer]);
  }).finally(() => worker.terminate());
}

/** @param {(request: object, port: MessagePort) => void} answer */
function answerWith(answer) {
  onmessage = ({ data, ports }) => answer(data, ports[0]);
  postMessage({ ready: true });
}

async function run() {
  const directory = await (await navigator.storage.getDirectory()).getDirectoryHandle('harborline', { create: true });
  const [fs, module] = await Promise.all([openDisk(directory), compile('/peer.wasmz')]);
  Object.assign(globalThis, { fs, openSocket, runConfined, answerWith });
  const go = new Go();
  await go.run(await WebAssembly.instantiate(module, go.importObject));
  throw new Error('Harborline has stopped');
}

run().catch((error) => postMessage({ failure: error.message }));
