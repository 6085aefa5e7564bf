// @ts-check
// How the pages reach the peer on a computer: through the server that `harborline` runs. The phone app has a file of its own in this one's place.
import { Failure } from './failure.js';

/** @type {boolean} */
export const onPhone = false;

/** @type {string} The invitation or answer in the link that opened the app. Only a phone is opened so. */
export const opening = '';

const unreachable = () => new Failure({ code: 'closed', message: 'the web app has stopped', hint: 'start Harborline again' });
const refused = () => new Failure({ code: 'unauthorized', message: 'this address does not open the web app, or no longer does', hint: 'start Harborline again, and it opens a new tab' });

/**
 * The token that the server has shown that it knows. It is never read from storage again, where another program's page could put its own.
 * @type {string | undefined}
 */
let proven;
let lost = false;
const askAgainAfter = 300;

/**
 * Has the server prove itself, and returns the header for one request. Once Harborline has ended, any program can take its port.
 * @param {AbortSignal} [signal]
 */
async function authorization(signal) {
  const token = proven ?? sessionStorage.getItem('token') ?? localStorage.getItem('token');
  if (!token) throw refused();
  const [challenge, text] = [crypto.randomUUID(), new TextEncoder()];
  const key = await crypto.subtle.importKey('raw', text.encode(token), { name: 'HMAC', hash: 'SHA-256' }, false, ['verify']);
  const ask = () => fetch('/proof/' + challenge, { signal }).then((response) => response.arrayBuffer()).catch(() => null);
  // A reload cuts requests off too, and must not pass for the end of the app. A page that is leaving never asks again.
  const proof = (await ask()) ?? (await new Promise((resume) => setTimeout(resume, askAgainAfter)).then(ask));
  signal?.throwIfAborted();
  lost = !proof || !(await crypto.subtle.verify('HMAC', key, proof, text.encode(challenge)));
  if (lost) {
    for (const name of Object.keys(sessionStorage)) if (name !== 'token') sessionStorage.removeItem(name);
    throw proof ? refused() : unreachable();
  }
  proven = token;
  return 'Bearer ' + token;
}

/**
 * Puts something where a reload finds it, but only while a reload would load Harborline, and not another program's page.
 * @type {(name: string, value: unknown) => void}
 */
export function keepForReload(name, value) {
  if (!lost) sessionStorage.setItem(name, JSON.stringify(value));
}

/** Takes the secret out of the address that opened the page. It stays with this tab, since the user may be a source. */
export async function signIn() {
  const given = new URLSearchParams(location.hash.slice(1));
  if (!given.has('token') && !given.has('ticket')) return;
  history.replaceState(null, '', '#/');
  const token = given.get('token') ?? (await (await post('login', JSON.stringify({ ticket: given.get('ticket') }))).json()).token;
  if (token) sessionStorage.setItem('token', token);
}

/** Lets the app's other tabs use the secret too. */
export function shareSession() {
  const token = sessionStorage.getItem('token');
  if (token) localStorage.setItem('token', token);
  sessionStorage.removeItem('token');
}

/** @type {(operation: string, body: string, signal?: AbortSignal) => Promise<Response>} */
export async function post(operation, body, signal) {
  const headers = operation === 'login' ? undefined : { Authorization: await authorization(signal) };
  return fetch('/api/' + operation, { method: 'POST', headers, body, signal }).catch((error) => Promise.reject(signal?.aborted ? error : unreachable()));
}

/**
 * Stores a file as a document. Fetch cannot report an upload's progress.
 * @type {(target: Record<string, any>, body: Blob | string, onProgress?: (part: number) => void) => Promise<any>}
 */
export async function upload(target, body, onProgress = () => {}) {
  const header = await authorization();
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.open('POST', '/api/upload?' + new URLSearchParams(target));
    request.setRequestHeader('Authorization', header);
    request.responseType = 'json';
    request.upload.onprogress = (e) => onProgress(e.loaded / e.total);
    request.onload = () => (request.status === 200 ? resolve(request.response) : reject(new Failure(request.response.error)));
    request.onerror = () => reject(new Failure({ code: 'upload', message: 'the file could not be read or sent', hint: 'check that it is still there, and try again' }));
    request.send(body);
  });
}

/** Returns the address at which a ticket gives a file. */
export const addressOf = async (/** @type {string} */ ticket) => '/download/' + ticket;

/**
 * Returns the address at which a ticket gives a recording, at least until the signal ends.
 * @type {(ticket: string, signal: AbortSignal) => Promise<string>}
 */
export const playingAddress = async (ticket) => '/play/' + ticket;
