// Talks to the peer.
import { Failure } from './failure.js';
import { addressOf, post } from './platform.js';

export { keepForReload, shareSession, signIn, upload } from './platform.js';

async function open(operation, input, signal) {
  const response = await post(operation, JSON.stringify(input), signal);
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

/** Picks a document in a request. */
export const ref = ({ scope, resource }) => ({ scope, resource });

/** Picks a version in a request. */
export const versionRef = (v) => ({ ...ref(v), path: v.path, version: v.version });

/** Returns an address that gives a file's bytes, once. */
export const downloadAddress = async (operation, file) => addressOf((await call(operation, file)).ticket);
