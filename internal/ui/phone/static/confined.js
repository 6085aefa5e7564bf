// @ts-check
// The worker that runs one parser. The module can call nothing but the functions below, so it reaches neither keys nor the network.

/** @typedef {{ module: WebAssembly.Module, args: string[], input: Uint8Array<ArrayBuffer>, memory: number, room: number }} Job */
/** @typedef {{ end: 'done' | 'time' | 'memory' | 'failed', output?: Uint8Array }} Outcome */

const [success, badDescriptor] = [0, 8];
const [stdin, stdout] = [0, 1];
/** @type {Record<number, Outcome['end']>} The exit codes of package sandbox. */
const ends = { 0: 'done', 3: 'time', 4: 'memory' };

/** @type {(job: Job) => Promise<Outcome>} */
async function run({ module, args, input, memory, room }) {
  /** @type {Uint8Array<ArrayBuffer>[]} */
  const written = [];
  /** @type {Outcome['end']} */
  let end = 'failed';
  const exit = (/** @type {Outcome['end']} */ how) => {
    throw new Error((end = how));
  };
  const heap = () => /** @type {WebAssembly.Memory} */ (instance.exports.memory).buffer;
  const get = (/** @type {number} */ at) => new DataView(heap()).getUint32(at, true);
  const set = (/** @type {number} */ at, /** @type {number} */ value) => new DataView(heap()).setUint32(at, value, true);
  /** Go passes one buffer at a time. */
  const first = (/** @type {number} */ vectors) => new Uint8Array(heap(), get(vectors), get(vectors + 4));
  const words = args.map((arg) => new TextEncoder().encode(arg + '\0'));

  /** @type {Record<string | symbol, (...args: number[]) => number | void>} WASI's calls. Any other fails. */
  const calls = {
    args_sizes_get(count, size) {
      set(count, words.length);
      set(size, words.reduce((sum, word) => sum + word.length, 0));
    },
    args_get(pointers, at) {
      words.forEach((word, i) => {
        set(pointers + 4 * i, at);
        new Uint8Array(heap()).set(word, at);
        at += word.length;
      });
    },
    environ_sizes_get: (...sizes) => sizes.forEach((at) => set(at, 0)),
    clock_time_get: (_clock, _precision, at) => new DataView(heap()).setBigUint64(at, BigInt(Math.round(performance.now() * 1e6) + 1), true),
    random_get: (at, length) => void crypto.getRandomValues(new Uint8Array(heap(), at, length)),
    poll_oneoff: (_wanted, _events, _count, happened) => set(happened, 0),
    proc_exit: (code) => exit(ends[code] ?? 'failed'),
    fd_read(fd, vectors, _count, count) {
      if (fd !== stdin) return badDescriptor;
      const piece = input.subarray(0, first(vectors).length);
      first(vectors).set(piece);
      input = input.subarray(piece.length);
      if (!piece.length && !reading) postMessage({ reading: (reading = true) }); // which starts the clock
      return set(count, piece.length);
    },
    fd_write(fd, vectors, _count, count) {
      if (fd !== stdout) return badDescriptor;
      if ((room -= first(vectors).length) < 0) exit('memory');
      written.push(first(vectors).slice());
      return set(count, first(vectors).length);
    },
  };
  let reading = false;
  const wasi = new Proxy({}, {
    get: (_, name) => (/** @type {number[]} */ ...given) => {
      if (heap().byteLength > memory) exit('memory');
      return Object.hasOwn(calls, name) ? (calls[name](...given) ?? success) : badDescriptor;
    },
  });
  /** @type {WebAssembly.Instance} */
  const instance = await WebAssembly.instantiate(module, { wasi_snapshot_preview1: wasi });
  try {
    /** @type {() => void} */ (instance.exports._start)();
  } catch {
    // That is how it ends, and `end` says why.
  }
  return { end, output: new Uint8Array(await new Blob(written).arrayBuffer()) };
}

onmessage = async ({ data }) => postMessage(await run(data).catch(() => ({ end: 'failed' })));

export {};
