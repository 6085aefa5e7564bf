// @ts-check
// How the pages reach the peer on a phone, where it runs in a worker of this tab. This file takes the place of the computer's.
import { Failure } from './failure.js';
import { startPeer } from './tab.js';

export const onPhone = true;

/** What followed the # of the link that opened the app, if that is an invitation or an answer. It leaves the address at once. */
export const opening = location.hash.match(/^#(hl[a-z]+1[a-z0-9]+)$/i)?.[1].toLowerCase() ?? '';
if (opening) history.replaceState(null, '', '#/');
addEventListener('hashchange', () => /^#hl/i.test(location.hash) && location.reload());

/** @type {ReturnType<typeof startPeer>} */
let peer;

export async function signIn() {
  await import('./phone.js');
  await (peer = startPeer());
}

export function shareSession() {}

/** @type {(name: string, value: unknown) => void} */
export const keepForReload = (name, value) => sessionStorage.setItem(name, JSON.stringify(value));

/**
 * @param {string} method
 * @param {string} url
 * @param {{ body?: Blob | string, signal?: AbortSignal, onProgress?: (part: number) => void }} options
 * @returns {Promise<Response>}
 */
async function exchange(method, url, { body = '', signal, onProgress }) {
  const { worker, stopped } = await peer;
  const ends = AbortSignal.any(signal ? [signal, stopped] : [stopped]);
  ends.throwIfAborted();
  const [{ port1: port, port2 }, blob] = [new MessageChannel(), new Blob([body])];
  worker.postMessage({ method, url, body: blob }, [port2]);
  return new Promise((resolve, reject) => {
    const finish = () => {
      port.postMessage('cancel');
      port.close();
      port.onmessage = ends.onabort = null;
    };
    const answer = new ReadableStream({
      cancel: finish,
      start(stream) {
        const fail = (/** @type {unknown} */ reason) => {
          reject(reason);
          stream.error(reason);
          finish();
        };
        ends.onabort = () => fail(ends.reason);
        port.onmessage = ({ data: { sent, status, bytes, ended } }) => {
          if (sent) onProgress?.(sent / blob.size);
          else if (status) resolve(new Response(answer, { status }));
          else if (bytes) stream.enqueue(bytes);
          else if (!ended) fail(new Failure({ code: 'unavailable', message: 'the answer was cut short', hint: 'try again' }));
          else {
            stream.close();
            finish();
          }
        };
      },
    });
  });
}

/** @type {(operation: string, body: string, signal?: AbortSignal) => Promise<Response>} */
export const post = (operation, body, signal) => exchange('POST', '/api/' + operation, { body, signal });

/** @type {(target: Record<string, string>, body: Blob | string, onProgress?: (part: number) => void) => Promise<any>} */
export async function upload(target, body, onProgress) {
  const response = await exchange('POST', '/api/upload?' + new URLSearchParams(target), { body, onProgress });
  const answer = await response.json();
  if (!response.ok) throw new Failure(answer.error);
  return answer;
}

const downloadLife = 60000;

/** Its type keeps a browser from showing the file as a page of the app's. */
async function fetched(/** @type {string} */ path, /** @type {() => AbortSignal} */ until) {
  const response = await exchange('GET', path, {});
  if (!response.ok) throw new Failure((await response.json()).error);
  const address = URL.createObjectURL(new Blob([await response.blob()], { type: 'application/octet-stream' }));
  const ended = until();
  if (ended.aborted) URL.revokeObjectURL(address);
  ended.addEventListener('abort', () => URL.revokeObjectURL(address));
  return address;
}

export const addressOf = (/** @type {string} */ ticket) => fetched('/download/' + ticket, () => AbortSignal.timeout(downloadLife));

/** A player cannot ask the worker for ranges, so it gets the whole recording. */
export const playingAddress = (/** @type {string} */ ticket, /** @type {AbortSignal} */ signal) => fetched('/play/' + ticket, () => signal);
