// @ts-check
// A WebSocket for the peer, whose writer waits while the network is behind.

/** So that an urgent frame, or a removal that closes the connection, waits for little. */
const maxUnsent = 128 << 10;
/** A browser cannot hold a sender back, so one that gets this far ahead is cut off. */
const maxUnread = 64 << 20;
const drainCheck = 5;

/**
 * Browsers delay a WebSocket by seconds once many have failed, and the peer would take that for a slow network. So a
 * bridge that has failed gets one try at a time, with a rest between. This says when each may have its next.
 * @type {Map<string, number>}
 */
const failing = new Map();
const rest = 1000;

/**
 * @param {string} url
 * @param {AbortSignal} signal Ends the attempt, and not the socket.
 */
export async function openSocket(url, signal) {
  if (!navigator.onLine && url.startsWith('wss:')) throw new Error('the phone is offline');
  if (performance.now() < (failing.get(url) ?? 0)) throw new Error('the bridge does not answer');
  if (failing.has(url)) failing.set(url, Infinity);
  const socket = Object.assign(new WebSocket(url), { binaryType: 'arraybuffer' });
  const messages = new ReadableStream({
    start(queue) {
      socket.onmessage = ({ data }) => (Number(queue.desiredSize) > 0 && data instanceof ArrayBuffer ? queue.enqueue(new Uint8Array(data)) : socket.close());
      socket.onclose = () => queue.close();
    },
  }, new ByteLengthQueuingStrategy({ highWaterMark: maxUnread })).getReader();
  await new Promise((resolve, reject) => {
    socket.onopen = resolve;
    socket.onerror = signal.onabort = () => {
      if (!signal.aborted || failing.has(url)) failing.set(url, performance.now() + rest);
      socket.onerror = null;
      socket.close();
      reject(new Error('the bridge does not answer'));
    };
  });
  socket.onerror = signal.onabort = null;
  failing.delete(url);
  return {
    read: async () => (await messages.read()).value ?? Promise.reject(new Error('the bridge has hung up')),
    async write(/** @type {Uint8Array<ArrayBuffer>} */ bytes) {
      if (socket.readyState === WebSocket.OPEN) socket.send(bytes);
      while (socket.readyState === WebSocket.OPEN && socket.bufferedAmount > maxUnsent) await new Promise((resume) => setTimeout(resume, drainCheck));
    },
    close: () => socket.close(),
  };
}
