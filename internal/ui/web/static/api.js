// Talks to the server that `harborline` runs.

/** An error with the code and the next step that the server gave. */
export class Failure extends Error {
  constructor({ code, message, ...more }) {
    super(message);
    Object.assign(this, { code }, more);
  }
}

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
  sessionStorage.setItem('token', given.get('token') ?? (await call('login', { ticket: given.get('ticket') })).token);
}

/** Lets the app's other tabs use the secret too. */
export function shareSession() {
  if (sessionStorage.getItem('token')) localStorage.setItem('token', sessionStorage.getItem('token'));
  sessionStorage.removeItem('token');
}

async function open(operation, input, signal) {
  const request = { method: 'POST', headers: operation === 'login' ? {} : { Authorization: await authorization(signal) }, body: JSON.stringify(input), signal };
  const response = await fetch('/api/' + operation, request).catch((error) => Promise.reject(signal?.aborted ? error : unreachable()));
  if (!response.ok) throw new Failure((await response.json()).error);
  return response;
}

/** @type {(operation: string, input?: object, signal?: AbortSignal) => Promise<any>} */
export async function call(operation, input = {}, signal = undefined) {
  return (await open(operation, input, signal)).json();
}

/** Calls back with each of the peer's events, until the stream ends. */
export async function watch(signal, onEvent) {
  const reader = (await open('events', {}, signal)).body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = '', read; !(read = await reader.read()).done; ) {
    const lines = (rest + read.value).split('\n');
    rest = lines.pop();
    lines.forEach((line) => onEvent(JSON.parse(line)));
  }
}

/**
 * Stores a file as a document. Fetch cannot report an upload's progress.
 * @type {(target: object, body: Blob | string, onProgress?: (part: number) => void) => Promise<any>}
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

/** Picks a document in a request. */
export const ref = ({ scope, resource }) => ({ scope, resource });

/** Picks a version in a request. */
export const versionRef = (v) => ({ ...ref(v), path: v.path, version: v.version });

/** Returns an address that gives a file's bytes, once. */
export const downloadAddress = async (operation, file) => '/download/' + (await call(operation, file)).ticket;
