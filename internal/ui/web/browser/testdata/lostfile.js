// Has the browser's storage lose a file, and then stay locked. Returns what reading the file and mounting come to.
async () => {
  const { openDisk } = await import('/disk.js');
  const stored = new Map();
  const access = (bytes) => ({
    getSize: () => bytes.length,
    read: (into) => (into.set(bytes.subarray(0, into.length)), Math.min(into.length, bytes.length)),
    write: (from) => (bytes.set(from), from.length),
    flush() {},
  });
  const directory = {
    keys: () => stored.keys(),
    getFileHandle(name) {
      if (!stored.has(name)) stored.set(name, new Uint8Array(1000));
      return { createSyncAccessHandle: () => access(stored.get(name)) };
    },
  };
  const open = (flags) => openDisk(directory).then((fs) => new Promise((resolve) => fs.open('/file', flags, 0, (error) => resolve(error?.code ?? 'opened'))));
  await open(64);
  stored.delete('1');
  const locked = { getFileHandle: () => Promise.reject(new DOMException('', 'NoModificationAllowedError')) };
  return `${await open(0)}; ${await openDisk(locked, 200).catch((error) => error.message)}`;
}
