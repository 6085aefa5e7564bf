// Replaces a file three times as package osfile does, on storage that loses power at each step in turn. Returns the number of steps.
async () => {
  const { openDisk } = await import('/disk.js');
  for (let cut = 0; ; cut++) {
    const stored = new Map();
    let left = cut;
    const step = (work) => (...args) => {
      if (left-- <= 0) throw new Error('the power is off');
      return work(...args);
    };
    const access = (file) => ({
      getSize: () => file.bytes.length,
      read(into, { at }) {
        const part = file.bytes.subarray(at, at + into.length);
        into.set(part);
        return part.length;
      },
      write: step((bytes, { at }) => {
        file.bytes = new Uint8Array(file.bytes.buffer.transfer(Math.max(file.bytes.length, at + bytes.length)));
        file.bytes.set(bytes, at);
        file.torn = true;
        return bytes.length;
      }),
      truncate: step((size) => (file.bytes = new Uint8Array(file.bytes.buffer.transfer(size)))),
      flush: step(() => (file.torn = false)),
      close() {},
    });
    const directory = {
      keys: () => stored.keys(),
      removeEntry: step((name) => stored.delete(name)),
      getFileHandle: step((name, { create }) => {
        if (create && !stored.has(name)) stored.set(name, { bytes: new Uint8Array() });
        return { createSyncAccessHandle: () => access(stored.get(name)) };
      }),
    };
    const mount = async () => {
      const fs = await openDisk(directory);
      return (name, ...args) => new Promise((resolve, reject) => fs[name](...args, (error, result) => (error ? reject(error) : resolve(result))));
    };

    let confirmed = 0;
    try {
      const call = await mount();
      for (const version of [1, 2, 3]) {
        const fd = await call('open', '/temp', 64, 0);
        await call('write', fd, Uint8Array.of(version), 0, 1, null);
        await call('fsync', fd);
        await call('close', fd);
        await call('rename', '/temp', '/file');
        confirmed = version;
      }
      return cut;
    } catch (error) {
      if (left >= 0) throw error;
    }
    for (const file of stored.values()) if (file.torn) file.bytes.fill(9);
    left = Infinity;
    const [call, found] = [await mount(), Uint8Array.of(0)];
    const names = await call('readdir', '/');
    if (names.includes('file')) await call('read', await call('open', '/file', 0, 0), found, 0, 1, 0);
    if (![confirmed, confirmed + 1].includes(found[0])) throw new Error(`cut ${cut}: version ${confirmed} was confirmed, and ${found[0]} is there`);
    if (stored.size !== names.length + 2) throw new Error(`cut ${cut} left a file with no name`);
  }
}
